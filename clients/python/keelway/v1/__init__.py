"""The messages and stubs, which the build generates from keelway.proto."""
