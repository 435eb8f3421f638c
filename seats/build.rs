//! Builds Lua 5.1 with the changes in `src/commands/lua/patches.h`.

use std::env;

const PATCH_FOLDER: &str = "src/commands/lua";

fn main() {
    println!("cargo::rerun-if-changed={PATCH_FOLDER}/patches.h");
    println!("cargo::rustc-check-cfg=cfg(address_sanitizer)");
    let mut flags = env::var("CFLAGS").unwrap_or_default();
    if env::var("CARGO_CFG_SANITIZE").is_ok_and(|it| it == "address") {
        // Stable Rust does not let the code itself ask.
        println!("cargo::rustc-cfg=address_sanitizer");
        flags += " -fsanitize=address -DLUA_USE_APICHECK";
    }
    // SAFETY: this program has one thread.
    unsafe { env::set_var("CFLAGS", format!("{flags} -I{PATCH_FOLDER} -DLUA_USER_H=<patches.h>")) };
    let lua = lua_src::Build::new().build(lua_src::Lua51);
    println!("cargo::rustc-link-search=native={}", lua.lib_dir().display());
    // Whole, because the bindings that call it come later on the linker's command line.
    println!("cargo::rustc-link-lib=static:+whole-archive={}", lua.libs()[0]);
}
