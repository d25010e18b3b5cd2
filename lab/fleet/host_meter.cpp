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

void HostMeter::read_cores(std::int64_t unix_s, HostRecord& record) {
  constexpr std::size_t kStolen = 3;
  const Columns cores = columns_after("/proc/stat", "cpu");
  CoreTimes totals{cores[0] + cores[1], cores[2] + cores[5] + cores[6], cores[4], cores[7], cores[3]};
  for (std::int64_t& total : totals) total = 1000 * total / sysconf(_SC_CLK_TCK);
  const std::optional<CoreTimes> before = std::exchange(core_ms_, totals);
  if (!before) return;
  for (std::size_t use = 0; use < totals.size(); ++use)
    record.core_ms[unix_s - 1].at(use) += std::max<std::int64_t>(totals.at(use) - before->at(use), 0);
  record.stolen_ms[unix_s - 1] =
      std::min<std::int64_t>(record.core_ms[unix_s - 1][kStolen] / sysconf(_SC_NPROCESSORS_ONLN), 1000);
}

double recent_packets(const HostRecord& record) {
  constexpr std::size_t kSeconds = 10;
  const std::vector<std::int64_t>& in = record.seconds.at("packets_in");
  std::vector<std::int64_t> both;
  for (std::size_t second = in.size() - std::min(in.size(), kSeconds); second < in.size(); ++second)
    both.push_back(in[second] + record.seconds.at("packets_out").at(second));
  std::ranges::sort(both);
  return static_cast<double>(both[(both.size() - 1) / 2]);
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
