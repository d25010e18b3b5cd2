// A shared library that takes each name once. At a second time it exits, as gflags does.
#include <cstdio>
#include <cstdlib>
#include <set>
#include <string>

// NOLINTBEGIN(concurrency-mt-unsafe)
[[gnu::visibility("default")]] void enrol(const char* name) {
  static std::set<std::string> names;
  if (names.insert(name).second) return;
  const std::string complaint = std::string(name) + " is enrolled already";
  std::fputs(complaint.c_str(), stderr);
  std::exit(1);
}
// NOLINTEND(concurrency-mt-unsafe)
