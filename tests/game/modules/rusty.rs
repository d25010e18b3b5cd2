//! A game in Rust. Each step uses the heap, and the first byte of a match's setup says how it fails.
use std::os::raw::c_char;
use std::ptr::null;

#[repr(C)]
struct State {
    deed: u8,
    sum: [u8; 8],
}

#[repr(C)]
struct Setup {
    seed: u64,
    blob: *const u8,
    blob_size: u32,
}

#[repr(C)]
pub struct Game {
    abi: u32,
    struct_bytes: u32,
    name: *const u8,
    players_max: u32,
    tick_rate: u32,
    state_bytes: u32,
    view_bytes: u32,
    view_scope: u32,
    init: extern "C" fn(&mut State, &Setup) -> *const c_char,
    step: extern "C" fn(&mut State, &u32, *mut u8) -> u32,
    view: extern "C" fn(&State, u16, &mut [u8; 8]),
    result: extern "C" fn(&State, Option<&mut [u8; 4096]>, Option<&mut u32>) -> i32,
    optional: [usize; 4],
}

unsafe impl Sync for Game {}

extern "C" fn init(state: &mut State, setup: &Setup) -> *const c_char {
    state.deed = if setup.blob_size > 0 { unsafe { *setup.blob } } else { 0 };
    state.sum = setup.seed.to_le_bytes();
    null()
}

fn recurse(depth: &u64) -> u64 {
    let next = unsafe { std::ptr::read_volatile(depth) } + 1;
    if next == 0 {
        return 0;
    }
    recurse(&next) ^ unsafe { std::ptr::read_volatile(&next) }
}

extern "C" fn step(state: &mut State, tick: &u32, _events: *mut u8) -> u32 {
    let (deed, sum) = (state.deed, u64::from_le_bytes(state.sum));
    let next = std::panic::catch_unwind(|| {
        let digits = format!("{}{}", sum, tick).into_bytes();
        match deed {
            b'p' => digits[digits.len() + *tick as usize].into(),
            b'r' => recurse(&0),
            b'e' => std::process::exit(9),
            _ => digits.iter().fold(sum, |all, digit| all.wrapping_mul(31) ^ u64::from(*digit)),
        }
    });
    state.sum = next.unwrap_or_else(|_| std::process::abort()).to_le_bytes();
    0
}

extern "C" fn view(state: &State, _audience: u16, view: &mut [u8; 8]) {
    *view = state.sum;
}

extern "C" fn result(state: &State, outcome: Option<&mut [u8; 4096]>, size: Option<&mut u32>) -> i32 {
    if let (Some(outcome), Some(size)) = (outcome, size) {
        let text = u64::from_le_bytes(state.sum).to_string();
        outcome[..text.len()].copy_from_slice(text.as_bytes());
        *size = text.len() as u32;
    }
    0
}

static GAME: Game = Game {
    abi: 3,
    struct_bytes: std::mem::size_of::<Game>() as u32,
    name: b"rusty\0".as_ptr(),
    players_max: 2,
    tick_rate: 60,
    state_bytes: std::mem::size_of::<State>() as u32,
    view_bytes: 8,
    view_scope: 0,
    init,
    step,
    view,
    result,
    optional: [0; 4],
};

#[no_mangle]
pub extern "C" fn tw_game_entry(_options: *const c_char) -> &'static Game {
    &GAME
}
