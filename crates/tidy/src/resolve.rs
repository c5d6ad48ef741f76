//! Finds the module that defines what a path names.

use crate::module::{ModulePath, Modules};

/// The module that `path`, written in `user`, names or ends in. `None` if that is outside the crate.
pub fn owner(modules: &Modules, user: &ModulePath, path: &[String]) -> Option<ModulePath> {
    let (Found::Module(owner) | Found::ItemIn(owner)) =
        Resolver { modules, in_progress: Vec::new() }.path(user, path)?;
    Some(owner)
}

enum Found {
    Module(ModulePath),
    ItemIn(ModulePath),
}

struct Resolver<'a> {
    modules: &'a Modules,
    /// Imports may lead in a circle.
    in_progress: Vec<(ModulePath, String)>,
}

impl Resolver<'_> {
    fn path(&mut self, user: &ModulePath, path: &[String]) -> Option<Found> {
        let mut module = user.clone();
        for (index, word) in path.iter().enumerate() {
            match word.as_str() {
                "crate" => module.clear(),
                "super" => _ = module.pop(),
                "self" => {}
                _ => match self.name(&module, word) {
                    Some(Found::Module(inner)) => module = inner,
                    // The module has it, yet does not import it: one of its macros defines it.
                    None if index > 0 && !self.modules[&module].imports.contains_key(word) => {
                        return Some(Found::ItemIn(module));
                    }
                    item => return item,
                },
            }
        }
        Some(Found::Module(module))
    }

    fn name(&mut self, scope: &ModulePath, name: &str) -> Option<Found> {
        let (module, question) = (&self.modules[scope], (scope.clone(), name.to_owned()));
        let child = [&scope[..], &[name.to_owned()]].concat();
        if self.modules.contains_key(&child) {
            return Some(Found::Module(child));
        }
        if self.in_progress.contains(&question) {
            return None;
        }
        self.in_progress.push(question);
        let found = if let Some(path) = module.imports.get(name) {
            self.path(scope, path)
        } else if module.types.contains(name) || module.values.contains(name) {
            Some(Found::ItemIn(scope.clone()))
        } else {
            module.glob_imports.iter().find_map(|glob| match self.path(scope, glob)? {
                Found::Module(source) => self.name(&source, name),
                Found::ItemIn(_) => None,
            })
        };
        self.in_progress.pop();
        found
    }
}
