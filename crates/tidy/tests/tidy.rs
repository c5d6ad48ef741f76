//! The rules applied to every crate, and to small crates that break them.

use std::fs;
use std::path::Path;

/// `TIDY=name` checks that crate alone.
#[test]
fn no_crate_has_a_cycle_of_modules_or_two_types_of_one_name() {
    let only = std::env::var("TIDY").ok();
    let (mut checked, mut breaches) = (0, Vec::new());
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).unwrap() {
        let entry = entry.unwrap();
        let name = entry.file_name().into_string().unwrap();
        if only.as_ref().is_some_and(|only| *only != name) {
            continue;
        }
        for root in ["src/lib.rs", "src/main.rs"]
            .map(|root| entry.path().join(root))
            .iter()
            .filter(|root| root.exists())
        {
            checked += 1;
            breaches
                .extend(harbor_tidy::check(root).unwrap().iter().map(|breach| format!("{name}: {breach}")));
        }
    }
    assert!(checked > 0, "found no crate");
    assert!(breaches.is_empty(), "\n{}\n", breaches.join("\n"));
}

/// The first line of each breach. The first file is the root.
fn breaches_in(files: &[(&str, &str)]) -> Vec<String> {
    let dir = tempfile::tempdir().unwrap();
    for (name, text) in files {
        fs::create_dir_all(dir.path().join(name).parent().unwrap()).unwrap();
        fs::write(dir.path().join(name), text).unwrap();
    }
    let breaches = harbor_tidy::check(&dir.path().join(files[0].0)).unwrap();
    breaches.iter().map(|breach| breach.lines().next().unwrap().to_owned()).collect()
}

/// A crate in which `a` uses `b`, and `b` holds `source`.
fn with_b(source: &str) -> Vec<String> {
    breaches_in(&[
        ("lib.rs", "mod a; mod b; pub use a::Outer; pub use a::more::*; pub use std::fmt; pub struct Root;"),
        (
            "a/mod.rs",
            "mod inner; pub mod more; pub use inner::Inner as Outer; use crate::b; pub fn f() {} id!(Made);",
        ),
        ("a/inner.rs", "pub struct Inner;"),
        ("a/more.rs", "pub struct More;"),
        ("b.rs", source),
    ])
}

#[test]
fn a_cycle_is_found_however_it_is_written() {
    for source in [
        "use crate::a::f;",
        "use super::a::{self as other};",
        "use crate::{Root, Outer};",
        "use crate::More;",
        "use crate::a::Made;",
        "use crate::a::*;",
        "use crate::*; struct B(Vec<Outer>);",
        "fn g() { crate::a::f() }",
        "fn g() { use crate::a::f; }",
        "fn g() { assert!(matches!(1, crate::Outer::ONE)); }",
        "impl crate::Outer {}",
        "mod deep { use super::super::a::f; }",
    ] {
        assert_eq!(with_b(source), ["cycle among a, b"], "{source}");
    }
}

#[test]
fn parents_other_crates_and_tests_make_no_cycle() {
    for source in [
        "use crate::{Root, fmt};",
        "use super::*; fn g(a: u8) -> u8 { a }",
        "use other::a::Outer;",
        "#[cfg(test)] mod tests { use crate::a::f; struct Inner; }",
    ] {
        assert_eq!(with_b(source), [""; 0], "{source}");
    }
}

#[test]
fn a_long_cycle_is_found_below_the_top_level() {
    let source = "mod p { mod x { use super::y; } mod y { use super::z; } mod z { use crate::p::x; } mod w { use super::x; } }";
    assert_eq!(breaches_in(&[("main.rs", source)]), ["cycle among p::x, p::y, p::z"]);
}

#[test]
fn a_second_type_of_one_name_is_found() {
    assert_eq!(with_b("enum Inner {}"), ["`Inner` is defined in a::inner, b"]);
    assert_eq!(with_b("type Root = u8;"), ["`Root` is defined in the root, b"]);
}
