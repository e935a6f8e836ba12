//! Generates the gRPC client and the gateway's server from the published protocol.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../../crates/proto/keelway/v1/keelway.proto");
    let files = protox::compile(["keelway/v1/keelway.proto"], ["../../crates/proto"])?;
    tonic_prost_build::configure()
        .generate_default_stubs(true)
        .bytes(".keelway.v1.Range.data")
        .compile_fds(files)?;
    Ok(())
}
