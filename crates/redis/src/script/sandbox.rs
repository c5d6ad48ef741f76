//! Runs one script, once, in a Lua state of its own. Nothing is left for the next script to find, and a
//! node that runs none holds no Lua at all.

use super::guard::{Guard, OUT_OF_MEMORY};
use super::{cjson, convert, digest, pattern};
use crate::commands::{Command, Handler, Request};
use crate::error::{Error, Outcome};
use crate::keyspace::Keyspace;
use crate::limits;
use crate::resp::{Arg, Protocol, Reply};
use harbor::config::Role;
use mlua::chunk::ChunkMode;
use mlua::{Function, HookTriggers, Lua, LuaOptions, LuaString, MultiValue, StdLib, Table, Value, VmState};
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::OnceLock;

const NAME: &str = "@user_script";
/// Few, because one instruction may copy many megabytes.
const INSTRUCTIONS_PER_CHECK: u32 = 100;

pub struct Script<'a> {
    source: &'a [u8],
    /// Its first line is `#!lua flags=no-writes`, or the like.
    never_writes: bool,
    function: Function,
    lua: Lua,
}

/// A command's error on its way through Lua. Unlike Lua's own errors, it has its code already.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Raised(String);

/// What `redis.call` needs.
struct Caller<'a, 'tx> {
    keyspace: RefCell<&'a mut Keyspace<'tx>>,
    guard: Rc<Guard>,
    read_only: bool,
    protocol: Cell<Protocol>,
}

impl<'a> Script<'a> {
    pub fn compile(source: &'a [u8]) -> Outcome<Script<'a>> {
        if source.len() > limits::SCRIPT_BYTES {
            return Err("ERR the script is over the limit of 128 KiB".into());
        }
        let header = source.iter().take_while(|&&byte| source.starts_with(b"#!") && byte != b'\n').count();
        let (header, code) = source.split_at(header);
        let compile = || {
            let lua = Lua::new_with(StdLib::STRING | StdLib::TABLE | StdLib::MATH, LuaOptions::new())?;
            // Lua 5.1's parser is not safe against a collection in mid-parse. Bytecode is not safe at all.
            lua.gc_stop();
            let function = lua.load(code).set_name(NAME).set_mode(ChunkMode::Text).into_function()?;
            let never_writes = memchr::memmem::find(header, b"no-writes").is_some();
            Ok(Script { source, never_writes, function, lua })
        };
        compile()
            .map_err(|error| format!("ERR Error compiling script (new function): {}", message(&error)).into())
    }

    pub fn run(self, keyspace: &mut Keyspace, keys: &[Arg], arguments: &[Arg], read_only: bool) -> Outcome {
        let caller = Caller {
            keyspace: RefCell::new(keyspace),
            guard: Rc::new(Guard::start()),
            read_only: read_only || self.never_writes,
            protocol: Cell::default(),
        };
        let outcome = self.call(&caller, keys, arguments).unwrap_or_else(|error| match cause(&error) {
            mlua::Error::MemoryError(_) => Err(OUT_OF_MEMORY.into()),
            other => Err(format!("ERR {}", message(other)).into()),
        });
        caller.guard.take_reason().map_or(outcome, Err)
    }

    fn call(&self, caller: &Caller, keys: &[Arg], arguments: &[Arg]) -> mlua::Result<Outcome> {
        let (lua, guard, line) = (&self.lua, &caller.guard, Cell::new(0));
        lua.set_memory_limit(limits::SCRIPT_MEMORY)?;
        for (name, words) in [("KEYS", keys), ("ARGV", arguments)] {
            let table = lua.create_table_with_capacity(words.len(), 0)?;
            words.iter().try_for_each(|word| table.raw_push(lua.create_string(word)?))?;
            lua.globals().raw_set(name, table)?;
        }
        lua.scope(|scope| {
            let redis = caller.library(lua, scope)?;
            lua.globals().raw_set("redis", redis)?;
            lua.globals().raw_set("cjson", cjson::library(lua, guard)?)?;
            let find = scope.create_function(|lua, args| pattern::find(lua, guard, args))?;
            let caught = scope.create_function(|lua, problem| caught(lua, guard, problem))?;
            let fail = scope.create_function(|_, text: String| Err::<(), _>(mlua::Error::runtime(text)))?;
            let xpcall: Function = prelude(lua)?.call((find, caught, fail))?;
            let note_line = scope.create_function(|lua, problem: Value| {
                line.set(current_line(lua));
                Ok(problem)
            })?;

            let for_hook = guard.clone();
            let triggers = HookTriggers::new().every_nth_instruction(INSTRUCTIONS_PER_CHECK);
            lua.set_hook(triggers, move |_, _| for_hook.check().map(|()| VmState::Continue))?;
            lua.gc_restart();
            match xpcall.call((&self.function, note_line))? {
                (true, result) => Ok(convert::to_reply(result, caller.protocol.get())),
                (false, problem) => {
                    let (text, line) = (describe(lua, guard, problem, line.get())?, line.get());
                    Ok(Err(format!("{text} script: {}, on {NAME}:{line}.", digest(self.source)).into()))
                }
            }
        })
    }
}

impl Caller<'_, '_> {
    /// The part of the `redis` table that needs Rust. The prelude adds the rest.
    fn library<'s>(&'s self, lua: &Lua, scope: &'s mlua::Scope<'s, '_>) -> mlua::Result<Table> {
        let raise = |text: &str| mlua::Error::external(Raised(text.into()));
        let call = scope.create_function(move |lua, args| match self.call(args)? {
            Reply::Error(text) => Err(raise(&text)),
            reply => convert::to_lua(lua, reply, self.protocol.get()),
        })?;
        let pcall =
            scope.create_function(|lua, args| convert::to_lua(lua, self.call(args)?, self.protocol.get()))?;
        let setresp = scope.create_function(move |_, version: f64| {
            let protocol =
                [(2.0, Protocol::Resp2), (3.0, Protocol::Resp3)].into_iter().find(|known| known.0 == version);
            self.protocol.set(protocol.ok_or_else(|| raise("ERR RESP version must be 2 or 3."))?.1);
            Ok(())
        })?;
        let sha1hex = scope.create_function(move |_, text: Option<LuaString>| {
            self.guard.check()?;
            Ok(digest(&text.ok_or_else(|| raise("ERR wrong number of arguments"))?.as_bytes()))
        })?;
        lua.create_table_from([("call", call), ("pcall", pcall), ("setresp", setresp), ("sha1hex", sha1hex)])
    }

    fn call(&self, args: MultiValue) -> mlua::Result<Reply> {
        self.guard.check()?;
        let outcome = convert::to_args(args).and_then(|args| self.admit(args)).and_then(|request| {
            let mut keyspace = self.keyspace.borrow_mut();
            self.guard.excuse(|| keyspace.prefetch(request.keys(), request.mode()))?;
            request.run(&mut keyspace)
        });
        crate::error::settle(outcome).map_err(|error| self.guard.stop(Error::Harbor(error)))
    }

    fn admit(&self, args: Vec<Arg>) -> Outcome<Request> {
        let command = Command::of(&args).map_err(|_| "ERR Unknown Redis command called from script")?;
        if !command.accepts(&args) {
            return Err("ERR Wrong number of args calling Redis command from script".into());
        }
        if !matches!(command.handler, Handler::Data(_) | Handler::Local(_)) {
            return Err("ERR This Redis command is not allowed from script".into());
        }
        if self.read_only && command.role > Role::ReadOnly {
            return Err("ERR Write commands are not allowed from read-only scripts.".into());
        }
        Request::parse(args)
    }
}

/// It is compiled once: that would take longer than most scripts run.
fn prelude(lua: &Lua) -> mlua::Result<Function> {
    static BYTECODE: OnceLock<Vec<u8>> = OnceLock::new();
    let bytecode = BYTECODE.get_or_init(|| {
        let lua = Lua::new();
        let prelude = lua.load(include_str!("prelude.lua")).set_name("@prelude").into_function();
        prelude.expect("the prelude compiles").dump(false)
    });
    lua.load(&bytecode[..]).set_mode(ChunkMode::Binary).into_function()
}

/// What `pcall` hands to the script, unless the script must not go on.
fn caught(lua: &Lua, guard: &Guard, problem: Value) -> mlua::Result<Value> {
    let out_of_memory = match &problem {
        Value::String(text) => *text == "not enough memory",
        Value::Error(error) => matches!(cause(error), mlua::Error::MemoryError(_)),
        _ => false,
    };
    if out_of_memory {
        guard.stop(OUT_OF_MEMORY.into());
    }
    guard.check()?;
    match problem {
        Value::Error(error) => lua.pack(message(cause(&error))),
        Value::Table(table) => {
            Ok(Some(table.raw_get("err")?).filter(Value::is_string).unwrap_or(Value::Table(table)))
        }
        other => Ok(other),
    }
}

/// An error that ended the script, with its code in front.
fn describe(lua: &Lua, guard: &Guard, problem: Value, line: usize) -> mlua::Result<String> {
    let prefix = match &problem {
        Value::Error(error) if cause(error).downcast_ref::<Raised>().is_none() => {
            format!("ERR user_script:{line}: ")
        }
        Value::Error(_) | Value::Table(_) => String::new(),
        _ => "ERR ".into(),
    };
    Ok(match caught(lua, guard, problem)? {
        Value::String(text) => {
            let text = text.as_bytes();
            prefix + &String::from_utf8_lossy(&text[..text.len().min(limits::LINE_BYTES)])
        }
        Value::Table(_) => "ERR unknown error".into(),
        other => prefix + &other.to_string()?,
    })
}

fn current_line(lua: &Lua) -> usize {
    let line = |frame: &mlua::debug::Debug| {
        frame.current_line().filter(|_| frame.source().source.as_deref() == Some(NAME))
    };
    (0..32).map_while(|level| lua.inspect_stack(level, line)).flatten().next().unwrap_or(0)
}

fn cause(error: &mlua::Error) -> &mlua::Error {
    match error {
        mlua::Error::CallbackError { cause: inner, .. } => cause(inner),
        other => other,
    }
}

fn message(error: &mlua::Error) -> String {
    match error {
        mlua::Error::RuntimeError(message) | mlua::Error::SyntaxError { message, .. } => message.clone(),
        other => other.to_string(),
    }
}
