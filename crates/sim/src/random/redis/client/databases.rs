//! Spreads the model's keys over numbered databases. The model knows nothing of them: to it, any leak is a wrong answer.

use crate::random::redis::connection::Reply;
use crate::random::redis::model::Key;

const DATABASES: [u8; 3] = [1, 0, 15];

/// Where the keys of one run are.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Layout {
    /// No client selects a database.
    Shared,
    /// All are in one other database, so a command may name several.
    Elsewhere,
    /// Neighbours have the same name, in different databases.
    Spread,
}

/// The lines that are sent, and which of them the client's own have become.
pub(super) struct Selected {
    pub lines: Vec<String>,
    own: Vec<usize>,
    layout: Layout,
}

impl Layout {
    pub fn of(seed: u64, uses_collections: bool) -> Layout {
        match (seed % 5 >= 3, uses_collections) {
            (false, _) => Layout::Shared,
            (true, true) => Layout::Elsewhere,
            (true, false) => Layout::Spread,
        }
    }

    /// Puts a `SELECT` before each command on keys, in a block too.
    pub fn select(self, lines: &[String]) -> Selected {
        let mut selected = Selected { lines: Vec::new(), own: Vec::new(), layout: self };
        for line in lines {
            let keys =
                Vec::from_iter(line.split(' ').filter_map(|word| word.strip_prefix('k')?.parse().ok()));
            match self {
                Layout::Elsewhere if !keys.is_empty() => {
                    selected.lines.extend(["SELECT 7".into(), line.clone()])
                }
                // Only a `WATCH` names several.
                Layout::Spread if keys.len() > 1 => {
                    selected.lines.extend(keys.iter().flat_map(|&key| spread(&format!("WATCH k{key}"), key)))
                }
                Layout::Spread if keys.len() == 1 => selected.lines.extend(spread(line, keys[0])),
                _ => selected.lines.push(line.clone()),
            }
            selected.own.push(selected.lines.len() - 1);
        }
        selected
    }
}

impl Selected {
    /// Without those to `SELECT`. A token may bring the reply to another block, so there every `OK` goes.
    pub fn own_replies(&self, replies: &[Reply]) -> Vec<Reply> {
        let own = |&place: &usize| match replies[place].clone() {
            Reply::Array(mut block) if self.lines[place] == "EXEC" && self.layout != Layout::Shared => {
                block.retain(|reply| *reply != Reply::Text("OK".into()));
                Reply::Array(block)
            }
            reply => reply,
        };
        self.own.iter().map(own).collect()
    }
}

fn spread(line: &str, key: Key) -> [String; 2] {
    let (name, database) =
        (usize::from(key) / DATABASES.len(), DATABASES[usize::from(key) % DATABASES.len()]);
    [format!("SELECT {database}"), line.replace(&format!(" k{key}"), &format!(" k{name}"))]
}
