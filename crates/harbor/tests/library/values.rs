//! A value reads back as it was written, or the access is refused.

use crate::one_node;
use harbor::collections::{AnyKey, OrderedKey};
use harbor::{Error, Map, Object, OtherFields, Procedure, Queue, Result, Storable, Tx};
use harbor_known_bugs::expect_failure;
use rustix::process::{Resource, Rlimit, setrlimit};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

fn round_trip<Old, New>(value: Old) -> Result<New>
where
    Old: Storable + Send + Sync + 'static,
    New: Serialize + DeserializeOwned + Send + 'static,
{
    let cluster = one_node();
    cluster.nodes[0].atomically(move |tx| tx.set(&Object::new("key"), &value))?;
    cluster.nodes[0].atomically(|tx| tx.get(&Object::new("key"))).map(Option::unwrap)
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T>) {
    assert!(matches!(result, Err(Error::Encoding { .. })), "it was not refused: {result:?}");
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Booking {
    Credit(u32),
    Debit(u32),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Endless(Option<Box<Endless>>);

#[test]
fn a_body_that_seeds_fastrand_does_not_merge_collections() {
    let cluster = one_node();
    let jobs = |crane| Vec::from_iter((0..600).map(|job| format!("job {job} of the crane in the {crane}")));
    let fill = move |tx: &mut Tx| {
        ["north", "south"].into_iter().try_for_each(|crane| {
            fastrand::seed(2027);
            jobs(crane).iter().try_for_each(|job| Queue::new(crane).push_back(tx, job))
        })
    };
    cluster.nodes[0].atomically(fill).unwrap();
    let north = cluster.nodes[0].atomically(|tx| Queue::<String>::new("north").range(tx, ..)).unwrap();
    assert!(north == jobs("north"), "it begins with {:?}", north.first());
}

#[test]
fn a_variant_that_would_read_back_as_another_is_refused() {
    assert_eq!(round_trip::<_, Booking>(Booking::Credit(5)).unwrap(), Booking::Credit(5));
    assert_refused(round_trip::<_, Booking>(Booking::Debit(5)));
}

#[test]
fn a_variant_that_would_read_back_as_another_is_refused_within_a_value() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Entry {
        Plain(Booking),
        Dated { day: u8, booking: Booking },
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Newtype<T>(T);
    fn check<T>(around: fn(Booking) -> T)
    where
        T: Storable + Send + Sync + 'static,
    {
        assert_refused(round_trip::<_, T>(around(Booking::Debit(5))));
        assert_eq!(round_trip::<_, T>(around(Booking::Credit(5))).unwrap(), around(Booking::Credit(5)));
    }
    check(|booking| vec![Booking::Credit(5), booking]);
    check(|booking| (true, [booking]));
    check(|booking| BTreeMap::from([(1, booking)]));
    check(Entry::Plain);
    check(|booking| Some(Box::new(Entry::Dated { day: 1, booking })));
    check(Newtype);
    check(|booking| vec![Some(Box::new(Newtype(Newtype(booking))))]);
    check(Some);
    check(Box::new);
}

#[test]
fn a_borrowed_cow_is_the_same_as_an_owned_one() {
    static JSON: serde_json::Value = serde_json::Value::Bool(true);
    assert_eq!(round_trip::<_, String>(Cow::Borrowed("Aurora")).unwrap(), "Aurora");
    assert_eq!(round_trip::<_, Vec<bool>>(vec![Cow::Borrowed(&JSON)]).unwrap(), [true]);
}

#[test]
fn small_numbers_in_a_tuple_an_array_or_a_set_are_not_digits() {
    assert_refused(round_trip::<_, i64>((b'4', b'2')));
    assert_refused(round_trip::<_, i64>(Some([b'4', b'2'])));
    assert_refused(round_trip::<_, i64>(BTreeSet::from([b'4', b'2'])));
    assert_eq!(round_trip::<_, (u16, u16)>((1u8, 2u8)).unwrap(), (1, 2));
}

#[test]
fn integers_and_floats_read_as_each_other_if_they_fit() {
    assert_eq!(round_trip::<_, f64>(7u32).unwrap(), 7.0);
    assert_eq!(round_trip::<_, i8>(-7.0).unwrap(), -7);
    assert_eq!(round_trip::<_, Vec<(f32, u8)>>(vec![(-7, 7.0)]).unwrap(), [(-7.0, 7)]);
    assert_refused(round_trip::<_, f64>(u64::MAX));
    assert_refused(round_trip::<_, Vec<u128>>(vec![f64::MAX]));
}

#[test]
fn a_list_of_bytes_reads_as_one_of_wider_numbers() {
    assert_eq!(round_trip::<_, Vec<u16>>(vec![1u8, 2]).unwrap(), [1, 2]);
    assert_eq!(round_trip::<_, Option<(i8, f32)>>(vec![1u8, 2]).unwrap(), Some((1, 2.0)));
    assert_refused(round_trip::<_, Vec<i8>>(vec![200u8]));
    assert_refused(round_trip::<_, Vec<u16>>("text".to_owned()));
    let cluster = one_node();
    let item = cluster.nodes[0].atomically(|tx| {
        Queue::new("queue").push_back(tx, &vec![1u8, 2])?;
        Queue::<Vec<u16>>::new("queue").pop_front(tx)
    });
    assert_eq!(item.unwrap(), Some(vec![1, 2]));
}

#[test]
fn a_set_drops_none_of_a_strings_bytes() {
    assert_refused(round_trip::<_, BTreeSet<u8>>(vec![1u8, 1]));
    assert_refused(round_trip::<_, BTreeSet<u8>>("aa".to_owned()));
    assert_eq!(round_trip::<_, BTreeSet<u8>>(vec![2u8, 1]).unwrap(), [1, 2].into());
}

#[test]
fn a_set_drops_no_duplicate_beside_a_tuple_that_grows() {
    #[derive(Debug, Serialize, Deserialize)]
    struct Berth(String, #[serde(default)] String);
    let lists = || vec![vec!["a".to_owned(); 2], vec!["b".to_owned()]];
    assert_refused(round_trip::<_, (BTreeSet<String>, Berth)>(lists()));
    assert_refused(round_trip::<_, ((BTreeSet<String>, Berth), Vec<bool>)>((lists(), vec![true])));
}

#[test]
fn two_keys_of_a_map_do_not_become_one() {
    #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    enum Cargo {
        Coal,
        #[serde(other)]
        Other,
    }
    let tons = |names: [&str; 2]| vec![BTreeMap::from(names.map(|name| (name.to_owned(), 5)))];
    assert_refused(round_trip::<_, Vec<BTreeMap<Cargo, u32>>>(tons(["Oil", "Ore"])));
    assert_eq!(round_trip::<_, Vec<BTreeMap<Cargo, u32>>>(tons(["Coal", "Other"])).unwrap()[0].len(), 2);
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum AnyCargo {
    #[serde(other)]
    Other,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "type", rename_all_fields = "PascalCase")]
enum Space {
    Hold {
        #[serde(flatten)]
        tons: BTreeMap<AnyCargo, u32>,
    },
    Tank {
        oil: u32,
    },
}

#[test]
fn two_keys_do_not_become_one_where_another_variant_has_a_field_of_that_name() {
    let stored = serde_json::json!([{"type": "Hold", "Oil": 5, "Ore": 5}, {"type": "Tank", "Oil": 9}]);
    assert_refused(round_trip::<_, Vec<Space>>(stored));
}

#[test]
fn two_keys_do_not_become_one_at_the_end_of_a_long_list_beside_a_long_text() {
    let mut spaces = vec![serde_json::json!({"type": "Tank", "Oil": 9}); 100];
    spaces.push(serde_json::json!({"type": "Hold", "Oil": 5, "Ore": 5}));
    let read = round_trip::<_, (String, Vec<Space>)>(("x".repeat(100_000), spaces));
    assert_refused(read.map(|(_, mut spaces)| spaces.pop()));
}

#[test]
fn a_float_is_refused_as_an_integer_within_a_tagged_type() {
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Amount {
        Pieces { size: u32 },
        Tons { size: f64 },
    }
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Load<N> {
        Bulk { amount: Amount, holds: N, note: serde_json::Value },
    }
    fn loads<N: Clone>(holds: N) -> Vec<Load<N>> {
        vec![Load::Bulk { amount: Amount::Tons { size: 3.0 }, holds, note: 3.0.into() }; 20]
    }
    assert_eq!(round_trip::<_, Vec<Load<f64>>>(loads(3)).unwrap(), loads(3.0));
    for misfit in [3.0, 3.5, 300.0, -3.0] {
        assert_refused(round_trip::<_, Vec<Load<u8>>>(loads(misfit)));
    }
}

#[test]
fn an_untagged_enum_that_holds_itself_is_refused_what_no_variant_takes() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Term {
        Number(u32),
        Bracketed(Box<Term>),
    }
    assert_refused(round_trip::<_, Term>("text".to_owned()));
    assert_refused(round_trip::<_, Vec<Term>>(vec![true]));
    assert_eq!(round_trip::<_, Term>(7).unwrap(), Term::Number(7));
}

#[test]
fn a_type_that_wraps_only_itself_is_refused_another_types_value() {
    assert_refused(round_trip::<_, Endless>(vec![1u32, 2, 3]));
    assert_refused(round_trip::<_, Vec<(bool, Endless)>>(vec![(true, 1.5)]));
    assert!(round_trip::<_, Endless>(Endless(None)).is_ok());
}

#[test]
fn a_type_that_wraps_only_itself_is_refused_in_serdes_own_buffer() {
    // The child cannot remove its own files.
    let (mut child, dir) = (Command::new(std::env::current_exe().unwrap()), tempfile::tempdir().unwrap());
    child.env("TMPDIR", dir.path());
    let output =
        child.args(["--exact", "--ignored", "values::read_from_serdes_buffer"]).env("READ", "").output();
    let status = output.unwrap().status;
    expect_failure(102, "signal", || assert!(status.success(), "the process ended with {status}"));
}

#[test]
#[ignore = "it is a process that another test starts"]
fn read_from_serdes_buffer() {
    #[derive(Debug, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Buffered {
        Endless(Endless),
    }
    if std::env::var_os("READ").is_some() {
        let no_core_file = Rlimit { current: Some(0), maximum: Some(0) };
        setrlimit(Resource::Core, no_core_file).unwrap();
        assert_refused(round_trip::<_, Buffered>(1.5));
    }
}

#[test]
fn ordinary_values_that_choose_their_own_shape_are_stored() {
    #[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Berth {
        Number(u32),
        Name(Cow<'static, str>),
        Several(Vec<Berth>),
        Any,
    }
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Event {
        Moored { berth: Berth },
        Left,
    }
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct Call {
        berths: std::collections::HashSet<Berth>,
        best: Option<Box<Berth>>,
        events: Vec<Event>,
        #[serde(flatten)]
        rest: BTreeMap<String, serde_json::Value>,
    }
    let name = Berth::Name("North".into());
    let berths = [Berth::Number(7), Berth::Several(vec![name.clone(), Berth::Any]), name.clone(), Berth::Any];
    let cargo = serde_json::json!({ "tons": [1, -2, 0.5, 3.0, null], "cold": true });
    let call = Call {
        berths: berths.clone().into(),
        best: Some(name.clone().into()),
        events: vec![Event::Moored { berth: name }, Event::Left],
        rest: [("cargo".into(), cargo.clone())].into(),
    };
    let all = (call.clone(), call.berths, call.events, call.rest, berths, cargo);
    assert_eq!(all.clone(), same(all));
    fn same<T: Storable + Send + Sync + 'static>(value: T) -> T {
        round_trip(value).unwrap()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct OldJob {
    secs: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Job {
    #[serde(default)]
    millis: u64,
}

#[test]
fn objects_queues_maps_and_followers_refuse_a_loss_until_it_is_declared() {
    let cluster = one_node();
    let node = &cluster.nodes[0];
    node.atomically(|tx| {
        tx.set(&Object::new("job"), &OldJob { secs: 3 })?;
        Queue::new("queue").push_back(tx, &OldJob { secs: 3 })?;
        Map::new("map").insert(tx, &1, &OldJob { secs: 3 })
    })
    .unwrap();
    let read = |job: Object<Job>, queue: Queue<Job>, map: Map<u8, Job>| {
        let followed = node.follow(&job).next().unwrap();
        let mut all = node
            .atomically(move |tx| {
                let mut all = vec![tx.get(&job), queue.get(tx, 0), queue.pop_front(tx), map.get(tx, &1)];
                all.extend([map.first(tx).map(|entry| entry.map(|(_, job)| job)), map.remove(tx, &1)]);
                tx.rollback();
                Ok(all)
            })
            .unwrap();
        all.push(followed);
        all.into_iter().map(|job| job.map(|job| job.unwrap().millis))
    };
    let (job, queue, map) = (Object::new("job"), Queue::new("queue"), Map::new("map"));
    for refusal in read(job.clone(), queue.clone(), map.clone()) {
        let problem = refusal.unwrap_err().to_string();
        assert!(
            problem.contains("drop the stored `value.secs`") && problem.contains("upgrade_from"),
            "{problem}"
        );
    }
    let (job, queue, map) = (job.or_unchecked(), queue.or_unchecked(), map.or_unchecked());
    assert!(read(job.clone(), queue.clone(), map.clone()).all(|millis| millis.unwrap() == 0));
    let upgrade = |old: OldJob| Ok(Job { millis: old.secs * 1000 });
    let mut upgraded =
        read(job.upgrade_from(upgrade), queue.upgrade_from(upgrade), map.upgrade_from(upgrade));
    assert!(upgraded.all(|millis| millis.unwrap() == 3000));
}

#[test]
fn an_older_program_never_erases_a_field_and_can_run_beside_the_newer() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Oldest {
        calls: u32,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Older {
        calls: u32,
        #[serde(flatten)]
        other: OtherFields,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Newer {
        calls: u32,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pilots: Vec<u32>,
    }
    fn update<T: Storable>(change: impl Fn(&mut T)) -> impl Fn(&mut Tx) -> Result<()> {
        move |tx| {
            let mut ship = tx.get_for_update(&Object::new("ship"))?.unwrap();
            change(&mut ship);
            tx.set(&Object::new("ship"), &ship)
        }
    }
    let cluster = one_node();
    let node = &cluster.nodes[0];
    node.atomically(|tx| tx.set(&Object::new("ship"), &Oldest { calls: 0 })).unwrap();
    // A field that is not written yet is in nobody's way.
    node.atomically(update(|ship: &mut Newer| ship.calls += 1)).unwrap();
    node.atomically(update(|ship: &mut Older| ship.calls += 1)).unwrap();
    node.atomically(update(|ship: &mut Oldest| ship.calls += 1)).unwrap();
    for pilot in 0..3 {
        node.atomically(update(move |ship: &mut Newer| ship.pilots.push(pilot))).unwrap();
        node.atomically(update(|ship: &mut Older| ship.calls += 1)).unwrap();
        assert_refused(node.atomically(update(|ship: &mut Oldest| ship.calls += 1)));
    }
    let ship = node.atomically(|tx| tx.get(&Object::new("ship"))).unwrap();
    assert_eq!(ship, Some(Newer { calls: 6, pilots: vec![0, 1, 2] }));
}

#[test]
fn arguments_and_results_arrive_whole_or_not_at_all() {
    const ECHO: Procedure<Option<Booking>, Option<Booking>> = Procedure::new("echo");
    const DEBIT: Procedure<u32, Option<Booking>> = Procedure::new("debit");
    let cluster = one_node();
    let node = &cluster.nodes[0];
    node.register(ECHO, |_, booking| Ok(booking)).unwrap();
    node.register(DEBIT, |_, sum| Ok(Some(Booking::Debit(sum)))).unwrap();
    assert_eq!(node.transaction().call(ECHO, &Some(Booking::Credit(5))).unwrap(), Some(Booking::Credit(5)));
    assert!(matches!(node.transaction().call(ECHO, &Some(Booking::Debit(5))), Err(Error::Procedure { .. })));
    assert!(matches!(node.transaction().call(DEBIT, &5), Err(Error::Procedure { .. })));
    assert_refused(node.transaction().token("a").run(|_| Ok(Some(Booking::Debit(5)))));
    node.transaction().token("a").run(|_| Ok(OldJob { secs: 3 })).unwrap();
    let repeat = node.transaction().token("a").run(|_| Ok(Job { millis: 0 }));
    assert!(matches!(repeat, Err(Error::UnreadableResult { .. })), "{repeat:?}");
}

#[test]
fn the_key_of_a_map_is_changed_neither_way() {
    #[derive(Debug, PartialEq)]
    struct Folded<const ON_WRITE: bool>(String);
    impl<const ON_WRITE: bool> OrderedKey for Folded<ON_WRITE> {
        fn to_key(&self) -> AnyKey {
            AnyKey::Text(if ON_WRITE { self.0.to_lowercase() } else { self.0.clone() })
        }
        fn from_key(key: AnyKey) -> Option<Self> {
            String::from_key(key).map(|name| Folded(if ON_WRITE { name } else { name.to_lowercase() }))
        }
    }
    let cluster = one_node();
    let node = &cluster.nodes[0];
    assert_refused(node.atomically(|tx| Map::new("map").insert(tx, &Folded::<true>("Ark".into()), &1)));
    node.atomically(|tx| Map::new("map").insert(tx, &Folded::<true>("ark".into()), &1)).unwrap();
    node.atomically(|tx| Map::new("map").insert(tx, &"Ark".to_owned(), &2)).unwrap();
    assert_refused(node.atomically(|tx| Map::<Folded<false>, u8>::new("map").pop_first(tx)));
    assert!(node.atomically(|tx| Map::<Folded<false>, u8>::new("map").last(tx)).is_ok());
}

#[test]
fn an_object_may_be_lent_or_given_to_catch_unwind() {
    let tide = Object::<i64>::new("tide");
    assert_eq!(std::panic::catch_unwind(|| tide.key().len()).unwrap(), 4);
    assert_eq!(std::panic::catch_unwind(move || tide.key().len()).unwrap(), 4);
}
