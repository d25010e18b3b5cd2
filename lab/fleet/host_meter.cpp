#include "lab/fleet/host_meter.h"

#include <unistd.h>

#include <fstream>
#include <sstream>
#include <utility>

#include "net/interfaces.h"

namespace tw::lab::fleet {
namespace {

using Columns = std::array<std::int64_t, 12>;

/// The numbers after `label`, on the line of the file that begins with it.
Columns columns_after(const char* path, std::string_view label) {
  Columns columns{};
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    std::ranges::replace(line, ':', ' ');
    std::istringstream words(line);
    if (std::string first; !(words >> first) || first != label) continue;
    for (std::int64_t& column : columns) words >> column;
    break;
  }
  return columns;
}

}  // namespace

HostMeter::HostMeter(const Address& own) {
  const auto list = net::list_interfaces();
  for (const ifaddrs* entry = list.get(); entry != nullptr; entry = entry->ifa_next) {
    if (const std::optional<Address> its = net::ip_of(*entry); its && its->ip == own.ip)
      interface_ = entry->ifa_name;
  }
  if (interface_.empty()) throw std::runtime_error("--machine names a host whose address this machine lacks");
}

void HostMeter::read(HostRecord& record) {
  const Columns card = columns_after("/proc/self/net/dev", interface_);
  const Columns cores = columns_after("/proc/stat", "cpu");
  const std::int64_t tick_ms = 1000 / sysconf(_SC_CLK_TCK);
  std::map<std::string, std::int64_t> totals{
      {"kilobytes_in", card[0] / 1000},
      {"packets_in", card[1]},
      {"kilobytes_out", card[8] / 1000},
      {"packets_out", card[9]},
      {"packets_dropped", card[3] + card[11]},
      {"busy_ms", tick_ms * (cores[0] + cores[1] + cores[2] + cores[5] + cores[6])},
      {"stolen_ms", tick_ms * cores[7]}};
  for (const auto& [name, before] : last_) record.seconds[name].push_back(totals[name] - before);
  last_ = std::move(totals);
}

void HostMeter::read_stolen(std::int64_t unix_s, HostRecord& record) {
  const std::int64_t stolen_ms =
      1000 * columns_after("/proc/stat", "cpu")[7] / sysconf(_SC_CLK_TCK) / sysconf(_SC_NPROCESSORS_ONLN);
  if (const std::optional<std::int64_t> before = std::exchange(stolen_ms_, stolen_ms))
    record.stolen_ms[unix_s - 1] += std::min<std::int64_t>(stolen_ms - *before, 1000);
}

void read_complaints(const std::filesystem::path& log, HostRecord& record) {
  constexpr std::size_t kKindsMax = 40;
  constexpr std::size_t kLineBytesMax = 300;
  std::ifstream file(log);
  for (std::string line; std::getline(file, line);) {
    line.resize(std::min(line.size(), kLineBytesMax));
    std::string time;
    std::string level;
    std::string relay;
    std::string kind;
    std::istringstream(line) >> time >> level >> relay >> kind;
    if (level == "info" || (record.complaints.size() == kKindsMax && !record.complaints.contains(kind)))
      continue;
    ++record.complaints.try_emplace(kind, Complaint{.first = line}).first->second.count;
  }
}

}  // namespace tw::lab::fleet
