#include "game/child/game_memory.h"

#include <link.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <fstream>
#include <memory>

#include "base/check.h"
#include "game/child/call_heap.h"
#include "game/fence.h"

extern "C" void* __tls_get_addr(std::size_t* module_and_offset);  // NOLINT: the loader's name.

// NOLINTBEGIN(performance-no-int-to-ptr)
namespace tw::child {
namespace {

/// Zeroing more costs as much as a process for each match.
constexpr std::size_t kWipedBytesMax = 512 * 1024;
/// Each slot keeps a copy.
constexpr std::size_t kLocalBytesMax = 64 * 1024;
#ifdef TW_SANITIZED  // They have a heap of their own, and keep records about the stack.
constexpr bool kSanitized = true;
#else
constexpr bool kSanitized = false;
#endif

std::uintptr_t page_of(std::uintptr_t address) {
  return address / kPageBytes * kPageBytes;
}

ByteSpan pages(std::uintptr_t from, std::uintptr_t until) {
  return {reinterpret_cast<std::uint8_t*>(page_of(from)), page_of(until + kPageBytes - 1) - page_of(from)};
}

void set_access(ByteSpan memory, int access) {
  TW_CHECK(mprotect(memory.data(), memory.size(), access) == 0);
}

std::vector<dl_phdr_info> loaded_libraries() {
  std::vector<dl_phdr_info> all;
  const auto add = [](dl_phdr_info* library, std::size_t /*size*/, void* list) {
    static_cast<std::vector<dl_phdr_info>*>(list)->push_back(*library);
    return 0;
  };
  dl_iterate_phdr(add, &all);
  return all;
}

/// In order, but for the main thread's stack and heap.
std::vector<ByteSpan> writable_mappings() {
  std::vector<ByteSpan> all;
  std::ifstream maps("/proc/self/maps");
  std::uintptr_t from = 0;
  std::uintptr_t until = 0;
  for (std::string rest; std::getline((maps >> std::hex >> from).ignore() >> until, rest);) {
    if (rest.starts_with(" rw-") && !rest.ends_with("[stack]") && !rest.ends_with("[heap]"))
      all.push_back(pages(from, until));
  }
  return all;
}

bool covers(const std::vector<ByteSpan>& parts, std::uintptr_t address) {
  return std::ranges::any_of(parts, [&](ByteSpan part) {
    return address - reinterpret_cast<std::uintptr_t>(part.data()) < part.size();
  });
}

}  // namespace

GameMemory::GameMemory() {
  mallopt(M_MMAP_MAX, 0);   // NOLINT(concurrency-mt-unsafe): this keeps the main thread's heap in one piece.
  mallopt(M_ARENA_MAX, 8);  // NOLINT(concurrency-mt-unsafe): whatever the environment says, not just one.
  for (const dl_phdr_info& library : loaded_libraries()) programs_own_.insert(library.dlpi_addr);
  heap_start_ = reinterpret_cast<std::uintptr_t>(sbrk(0)) - mallinfo2().arena;
  programs_mappings_ = writable_mappings();
}

void GameMemory::find_globals() {
  for (const dl_phdr_info& library : loaded_libraries()) {
    if (programs_own_.contains(library.dlpi_addr)) continue;
    const std::span segments(library.dlpi_phdr, library.dlpi_phnum);
    const auto fixed = std::ranges::find(segments, PT_GNU_RELRO, &Elf64_Phdr::p_type);
    const std::uintptr_t fixed_until = fixed != segments.end() ? fixed->p_vaddr + fixed->p_memsz : 0;
    for (const Elf64_Phdr& segment : segments) {
      const std::uintptr_t from = std::max(segment.p_vaddr, fixed_until);
      const std::uintptr_t until = segment.p_vaddr + segment.p_memsz;
      if (segment.p_type == PT_LOAD && (segment.p_flags & (PF_W | PF_X)) == PF_W && from < until)
        globals_.push_back(pages(library.dlpi_addr + from, library.dlpi_addr + until));
    }
  }
}

void GameMemory::note_loaded() {
  find_globals();
  if (kSanitized) return void(sealed_ = globals_);
  for (ByteSpan rest : writable_mappings()) {
    // The kernel joins mappings that touch.
    for (const ByteSpan own : programs_mappings_) {
      if (own.end() <= rest.begin() || own.begin() >= rest.end()) continue;
      if (own.begin() > rest.begin()) sealed_.emplace_back(rest.begin(), own.begin());
      rest = {std::min(own.end(), rest.end()), rest.end()};
    }
    if (!rest.empty()) sealed_.push_back(rest);
  }
  // A block that survey() freed would be handed out again on its thread, though it lies in the sealed heap.
  sealed_.reserve(sealed_.size() + 1);
}

void GameMemory::survey() {
  // This thread has taken over the heap of one that the module ran as it loaded.
  shares_heap_ = covers(sealed_, reinterpret_cast<std::uintptr_t>(std::make_unique<char>().get()));
  if (shares_heap_) sealed_.clear();
  if (!kSanitized) sealed_.push_back(pages(heap_start_, reinterpret_cast<std::uintptr_t>(sbrk(0))));
  find_locals(true);
}

void GameMemory::find_locals(bool hides_them) {
  for (const dl_phdr_info& library : loaded_libraries()) {
    // The loader also makes notes at a thread's first use of such data, which it could not once they are
    // sealed.
    std::array<std::size_t, 2> start{library.dlpi_tls_modid, 0};
    call_heap::hide_blocks(hides_them);
    auto* const local = static_cast<std::uint8_t*>(start[0] != 0 ? __tls_get_addr(start.data()) : nullptr);
    call_heap::hide_blocks(false);
    if (programs_own_.contains(library.dlpi_addr)) continue;
    for (const Elf64_Phdr& segment : std::span(library.dlpi_phdr, library.dlpi_phnum)) {
      if (segment.p_type != PT_TLS || local == nullptr) continue;
      locals_.emplace_back(local, segment.p_memsz);
      fresh_locals_.insert(fresh_locals_.end(), local, local + segment.p_memsz);
    }
  }
}

bool GameMemory::is_watched() const {
  return !shares_heap_ && fresh_locals_.size() <= kLocalBytesMax;
}

bool GameMemory::can_be_shared() const {
  return is_watched() && stack_top_ - stack_open_from_ <= kWipedBytesMax;
}

void GameMemory::protect(int access) const {
  for (const ByteSpan part : sealed_) set_access(part, access);
}

void GameMemory::seal() const {
  protect(PROT_READ);
}

void GameMemory::unseal() const {
  protect(PROT_READ | PROT_WRITE);
}

bool GameMemory::open_global(std::uintptr_t address, WatchedGlobals& watched) const {
  const ByteSpan page = pages(address, address + 1);
  if (!covers(globals_, address) || !watched.watch(page.data())) return false;
  set_access(page, PROT_READ | PROT_WRITE);
  return true;
}

/// Large arrays seldom lie at either end.
void GameMemory::watch_globals(WatchedGlobals& watched) const {
  for (std::size_t depth = 0, deepest = 1; depth < deepest; depth += kPageBytes) {
    for (const ByteSpan part : globals_) {
      deepest = std::max(deepest, part.size());
      if (depth < part.size() &&
          !(watched.watch(&part[depth]) && watched.watch(&part[part.size() - kPageBytes - depth])))
        return;
    }
  }
}

bool GameMemory::is_sealed(std::uintptr_t address) const {
  return covers(sealed_, address);
}

void GameMemory::set_stack_apart(bool followed) {
  if (kSanitized) return;
  pthread_attr_t attributes;
  void* bottom = nullptr;
  std::size_t size = 0;
  TW_CHECK(pthread_getattr_np(pthread_self(), &attributes) == 0);
  pthread_attr_getstack(&attributes, &bottom, &size);
  pthread_attr_destroy(&attributes);
  stack_bottom_ = reinterpret_cast<std::uintptr_t>(bottom);
  stack_top_ = page_of(reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0))) - kWorkerStackBytes -
               Fenced::kFenceBytes;
  stack_open_from_ = followed ? stack_top_ - kPageBytes : stack_bottom_;
  set_access(pages(stack_top_, stack_top_ + Fenced::kFenceBytes), PROT_NONE);
  set_access(pages(stack_bottom_, stack_open_from_), PROT_NONE);
}

bool GameMemory::extend_stack(std::uintptr_t address) {
  if (address < stack_bottom_ || address >= stack_open_from_) return false;
  set_access(pages(address, stack_open_from_), PROT_READ | PROT_WRITE);
  stack_open_from_ = page_of(address);
  return true;
}

void GameMemory::leave(Bytes& locals) const {
  locals.clear();
  for (const ByteSpan local : locals_) locals.insert(locals.end(), local.begin(), local.end());
}

std::uint32_t GameMemory::count_first_changes(SeenLocals& seen) const {
  constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
  if (seen.values.empty()) seen.values = fresh_locals_;
  std::uint32_t count = 0;
  for (std::size_t start = 0; const ByteSpan local : locals_) {
    const std::size_t watched = std::min(local.size(), kLocalBytesMax);
    const auto differs = [&](std::size_t at, std::size_t bytes) {
      return std::memcmp(&local[at], &seen.values[start + at], std::min(bytes, watched - at)) != 0;
    };
    if (watched > 0 && differs(0, watched)) {
      seen.changed.resize(fresh_locals_.size());
      for (std::size_t at = 0; at < watched; at += kWordBytes) {
        if (!differs(at, kWordBytes)) continue;
        seen.changed_again |= seen.changed[start + at];
        count += seen.changed[start + at] ? 0 : 1;
        seen.changed[start + at] = true;
      }
      copy_bytes(local.first(watched), &seen.values[start]);
    }
    start += local.size();
  }
  return count;
}

void GameMemory::enter(ByteView locals) const {
  if (locals.empty()) locals = fresh_locals_;
  for (const ByteSpan local : locals_) {
    copy_bytes(locals.first(local.size()), local.data());
    locals = locals.subspan(local.size());
  }
  if (stack_top_ != 0)
    std::memset(reinterpret_cast<void*>(stack_open_from_), 0, stack_top_ - stack_open_from_);
}

void GameMemory::trace(Footprint& footprint) const {
  constexpr std::size_t kStackBytes = 512;
  footprint.add_object(*this);
  if (stack_top_ != 0) footprint.add(reinterpret_cast<void*>(stack_top_ - kStackBytes), kStackBytes);
  for (const ByteSpan local : locals_) footprint.add(local.data(), 1);
}

std::size_t own_bytes(std::string_view name) {
  std::ifstream status("/proc/self/status");
  std::size_t kib = 0;
  for (std::string word; status >> word && !word.starts_with(name);) continue;
  status >> kib;
  return kib * 1024;
}

}  // namespace tw::child
// NOLINTEND(performance-no-int-to-ptr)
