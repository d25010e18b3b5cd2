// A library whose start-up code does what the name of its file says.
#include <dlfcn.h>

#include <cstdlib>
#include <stdexcept>
#include <string_view>

namespace {

volatile bool for_ever = true;

[[gnu::constructor]] void start() {
  Dl_info self{};
  dladdr(reinterpret_cast<void*>(&start), &self);
  const std::string_view path = self.dli_fname;
  if (path.ends_with("abort")) std::abort();
  if (path.ends_with("exit")) std::exit(3);  // NOLINT(concurrency-mt-unsafe)
  if (path.ends_with("throw")) throw std::runtime_error("boom");
  while (for_ever) {
  }
}

}  // namespace
