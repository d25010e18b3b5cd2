#pragma once

#include <bpf/libbpf.h>

#include <functional>
#include <memory>

#include "base/bytes.h"

/// Defines `ByteView name()`: the object that tidewater_embed_bpf() compiled for this library.
#define TW_EMBED_BPF(name)                                                          \
  extern "C" const std::uint8_t tw_##name##_begin[] asm("_binary_" #name "_start"); \
  extern "C" const std::uint8_t tw_##name##_end[] asm("_binary_" #name "_end");     \
  static ::tw::ByteView name() {                                                    \
    return {&tw_##name##_begin[0], &tw_##name##_end[0]};                            \
  }

namespace tw::net {

using BpfObject = std::unique_ptr<bpf_object, decltype(&bpf_object__close)>;

/// Loads an object into the kernel with `constants` as its read-only data, after `prepare` has seen it.
/// Throws std::system_error.
BpfObject load_bpf(ByteView object, std::span<const std::byte> constants,
                   const std::function<void(bpf_object*)>& prepare = {});

}  // namespace tw::net
