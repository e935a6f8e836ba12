//! A Keelway node as a library: sockets, threads and settings.
