//! Writes the JavaScript glue for the built module: `bindgen MODULE.wasm FOLDER`.
//!
//! The generator must match the library's version exactly, which building it from our lock file
//! ensures.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, module, folder] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: bindgen MODULE.wasm FOLDER".into());
    };
    wasm_bindgen_cli_support::Bindgen::new()
        .input_path(module)
        .out_name("core")
        .web(true)?
        .remove_name_section(true)
        .generate(folder)?;
    Ok(())
}
