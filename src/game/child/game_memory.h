// The memory in which one match's call could leave something for another's to find.
#pragma once

#include <set>
#include <vector>

#include "base/bytes.h"
#include "game/child/watched_globals.h"

namespace tw::child {

/// The worker keeps so much of its stack for itself, above a fence.
inline constexpr std::size_t kWorkerStackBytes = 128 * 1024;

/// The data of the module and of the libraries that came with it, and what it allocated or mapped as it
/// loaded, are made read-only. Between jobs its thread-local data is exchanged, and the stack wiped.
class GameMemory {
 public:
  /// Before the module loads, on the main thread.
  GameMemory();
  /// Once it has, on the same thread.
  void note_loaded();
  /// These two take the place of that and of survey(), where nothing will be sealed.
  void find_globals();
  void find_locals(bool hides_them);

  /// After that, on the thread that will make the calls. It must be another, so as to have a heap of its own.
  void survey();
  /// While it is sealed, no change goes unseen.
  [[nodiscard]] bool is_watched() const;
  [[nodiscard]] bool can_be_shared() const;

  void seal() const;
  void unseal() const;
  /// Unseals one page, if it holds globals and can be watched.
  [[nodiscard]] bool open_global(std::uintptr_t address, WatchedGlobals& watched) const;
  /// For when faults will no longer show which pages to watch.
  void watch_globals(WatchedGlobals& watched) const;
  [[nodiscard]] bool is_sealed(std::uintptr_t address) const;

  /// Gives calls the lower part of this thread's stack, behind a fence. If that is `followed`, it starts
  /// closed, so that faults show how much of it they use.
  void set_stack_apart(bool followed);
  [[nodiscard]] std::uintptr_t stack_top() const { return stack_top_; }
  /// For such a fault. False if it was another.
  [[nodiscard]] bool extend_stack(std::uintptr_t address);
  /// Wipes the stack, and brings back what leave() took. At first that is empty.
  void enter(ByteView locals) const;
  void leave(Bytes& locals) const;

  void trace(Footprint& footprint) const;

  struct SeenLocals {
    Bytes values;
    std::vector<bool> changed;
    bool changed_again = false;
  };
  /// The words of thread-local data that have changed since they were last seen, and never before.
  [[nodiscard]] std::uint32_t count_first_changes(SeenLocals& seen) const;

 private:
  void protect(int access) const;

  std::set<std::uintptr_t> programs_own_;  ///< Libraries, by where they are loaded.
  std::uintptr_t heap_start_;
  std::vector<ByteSpan> programs_mappings_;
  std::vector<ByteSpan> sealed_;
  std::vector<ByteSpan> globals_;
  bool shares_heap_ = false;
  std::vector<ByteSpan> locals_;
  Bytes fresh_locals_;
  std::uintptr_t stack_bottom_ = 0;
  std::uintptr_t stack_open_from_ = 0;
  std::uintptr_t stack_top_ = 0;
};

/// A figure of /proc/self/status, such as "VmData".
[[nodiscard]] std::size_t own_bytes(std::string_view name);

}  // namespace tw::child
