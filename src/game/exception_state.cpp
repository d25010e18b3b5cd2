#include "game/exception_state.h"

#include <cxxabi.h>
#include <dlfcn.h>

#include <mutex>
#include <set>

namespace tw {
namespace {

using Globals = ExceptionState::Globals;
/// A runtime's __cxa_get_globals().
using Runtime = Globals* (*)();

struct Runtimes {
  std::mutex mutex;
  std::set<Runtime> all;
};

Runtimes& modules_runtimes() {
  static Runtimes runtimes;
  return runtimes;
}

Globals& programs_globals() {
  return *reinterpret_cast<Globals*>(abi::__cxa_get_globals());
}

}  // namespace

void note_runtime_of(void* library) {
  const auto runtime = reinterpret_cast<Runtime>(dlsym(library, "__cxa_get_globals"));
  if (runtime == nullptr) return;
  Runtimes& runtimes = modules_runtimes();
  const std::scoped_lock lock(runtimes.mutex);
  runtimes.all.insert(runtime);
}

ExceptionState::ExceptionState() : programs_(programs_globals()) {}

void ExceptionState::restore() const {
  Runtimes& runtimes = modules_runtimes();
  const std::scoped_lock lock(runtimes.mutex);
  for (const Runtime runtime : runtimes.all) *runtime() = {};
  programs_globals() = programs_;  // Last, since most modules share the program's runtime.
}

}  // namespace tw
