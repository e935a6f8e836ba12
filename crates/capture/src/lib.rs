//! UDP payloads from pcap and pcapng files.
