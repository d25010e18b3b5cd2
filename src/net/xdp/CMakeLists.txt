find_package(Threads REQUIRED)
pkg_check_modules(xdp REQUIRED IMPORTED_TARGET GLOBAL libxdp libbpf libmnl)
tidewater_component(xdp tw_net PkgConfig::xdp Threads::Threads)
tidewater_embed_bpf(tw_xdp divert.bpf.c)
