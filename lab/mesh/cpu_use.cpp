#include "lab/mesh/cpu_use.h"

#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <sstream>

namespace tw::lab {

void CpuUse::add(const CpuUse& other, int sign) {
  for (Duration CpuUse::*const part : {&CpuUse::total, &CpuUse::children, &CpuUse::receivers, &CpuUse::shards,
                                       &CpuUse::shards_sampled_in_user, &CpuUse::shards_sampled_in_kernel})
    this->*part += sign * other.*part;
}

Duration CpuUse::shards_in_user() const {
  const Duration sampled = shards_sampled_in_user + shards_sampled_in_kernel;
  if (sampled <= 0s) return {};
  return std::chrono::duration_cast<Duration>(shards *
                                              (to_seconds(shards_sampled_in_user) / to_seconds(sampled)));
}

CpuUse use_of_shards(pid_t process) {
  constexpr int kFieldsAfterName = 11;
  const Duration step = Duration{1s} / sysconf(_SC_CLK_TCK);
  CpuUse use;
  std::error_code gone;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), gone);
       thread != end(thread); thread.increment(gone)) {
    std::string line;
    std::getline(std::ifstream(thread->path() / "stat"), line);
    if (line.find("(tw-shard-") == std::string::npos) continue;
    std::istringstream fields(line.substr(line.rfind(')') + 1));
    for (int field = 0; field < kFieldsAfterName; ++field) fields >> line;
    std::int64_t user = 0;
    std::int64_t kernel = 0;
    std::int64_t ns = 0;
    fields >> user >> kernel;
    std::ifstream(thread->path() / "schedstat") >> ns;
    use.add({.shards = Duration{ns},
             .shards_sampled_in_user = user * step,
             .shards_sampled_in_kernel = kernel * step});
  }
  return use;
}

}  // namespace tw::lab
