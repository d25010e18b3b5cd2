#pragma once

#include <sys/mman.h>

#include <memory>

#include "net/descriptor.h"

namespace tw::net {

struct Unmap {
  std::size_t bytes = 0;
  void operator()(const void* start) const { munmap(const_cast<void*>(start), bytes); }
};

template <class Element>
using Mapping = std::unique_ptr<Element[], Unmap>;

/// Maps `bytes` of a file, or fresh memory if `descriptor` is -1. Throws std::system_error.
template <class Element>
Mapping<Element> map_memory(std::size_t bytes, int descriptor = -1, std::size_t offset = 0) {
  void* const start = mmap(nullptr, bytes, std::is_const_v<Element> ? PROT_READ : PROT_READ | PROT_WRITE,
                           descriptor >= 0 ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS, descriptor,
                           static_cast<off_t>(offset));
  checked(start == MAP_FAILED ? -1 : 0, "cannot map memory for packets");
  return {static_cast<Element*>(start), Unmap{bytes}};
}

}  // namespace tw::net
