//! Has a script ask its [`Guard`] every so many instructions, and every so often, however slow those are.

use super::garbage;
use super::guard::Guard;
use mlua::{HookTriggers, Lua, VmState, ffi};
use parking_lot::{Condvar, Mutex};
use std::rc::Rc;
use std::sync::Once;
use std::time::Duration;

const INSTRUCTIONS_PER_CHECK: u16 = 100;
/// One instruction may work on many megabytes.
const CHECK_EVERY: Duration = Duration::from_millis(20);

/// The hooks of all scripts in this process that have begun and not ended.
static RUNNING: Mutex<Vec<Hook>> = Mutex::new(Vec::new());
static HAS_BEGUN: Condvar = Condvar::new();

#[derive(Clone, Copy, PartialEq)]
pub struct Hook(*mut ffi::lua_State);

// SAFETY: another thread only sets the hook, which Lua allows while a script runs.
unsafe impl Send for Hook {}

/// The timer serves a hook until this is dropped.
pub struct Timed(Hook);

impl Hook {
    pub fn set(lua: &Lua, guard: Rc<Guard>) -> mlua::Result<Hook> {
        let mut hook = Hook(std::ptr::null_mut());
        // SAFETY: it calls nothing.
        unsafe { lua.exec_raw::<()>((), |state| hook = Hook(state)) }?;
        // SAFETY: `lua` has the state.
        unsafe { garbage::collect_in_whole_cycles(hook.0) };
        let triggers = HookTriggers::new().every_nth_instruction(INSTRUCTIONS_PER_CHECK.into());
        lua.set_hook(triggers, move |lua, _| {
            // SAFETY: the state is calling.
            unsafe { hook.call_after(INSTRUCTIONS_PER_CHECK) };
            guard.check()?;
            // SAFETY: the same.
            unsafe { garbage::pace(lua, hook.0) }.map(|()| VmState::Continue)
        })?;
        Ok(hook)
    }

    /// # Safety
    /// Its state must outlive the result.
    pub unsafe fn time(self) -> Timed {
        static TIMER: Once = Once::new();
        // Without a thread, the count of instructions still stops a script.
        TIMER.call_once(|| drop(std::thread::Builder::new().name("harbor-scripts".into()).spawn(keep_time)));
        RUNNING.lock().push(self);
        HAS_BEGUN.notify_one();
        Timed(self)
    }

    /// # Safety
    /// Its state must be alive.
    unsafe fn call_after(self, instructions: u16) {
        // SAFETY: the caller's promise. Only the count changes, and any count is sound.
        unsafe {
            ffi::lua_sethook(self.0, ffi::lua_gethook(self.0), ffi::LUA_MASKCOUNT, instructions.into())
        };
    }
}

impl Drop for Timed {
    fn drop(&mut self) {
        let mut running = RUNNING.lock();
        let place = running.iter().rposition(|&hook| hook == self.0).expect("it was added");
        running.swap_remove(place);
    }
}

fn keep_time() {
    loop {
        std::thread::sleep(CHECK_EVERY);
        let mut running = RUNNING.lock();
        // SAFETY: a hook is listed only while its state is alive.
        running.iter().for_each(|hook| unsafe { hook.call_after(1) });
        if running.is_empty() {
            HAS_BEGUN.wait(&mut running);
        }
    }
}
