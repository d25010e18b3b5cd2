#include "lab/fleet/launcher_faults.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "lab/scenario/csv_file.h"

namespace tw::lab::fleet {
namespace {

Fault::Kind kind_in(const CsvFile& file, const CsvFile::Row& row) {
  const std::string name = csv_name(row.cells[file.column("kind")]);
  std::vector<std::string_view> names;
  for (int number = 0; number <= static_cast<int>(Fault::Kind::kReconnect); ++number) {
    const auto kind = static_cast<Fault::Kind>(number);
    if (names.emplace_back(name_of(kind)) == name) return kind;
  }
  file.fail(row, fmt::format("kind must be one of {}, not \"{:.40}\"", fmt::join(names, ", "), name));
}

std::vector<RelayNumber> targets_in(const Scenario& scenario, const CsvFile& file, const CsvFile::Row& row) {
  std::vector<RelayNumber> targets;
  for (const absl::string_view word :
       absl::StrSplit(row.cells[file.column("target")], ' ', absl::SkipEmpty())) {
    const std::string name = csv_name({word.data(), word.size()});
    const std::size_t before = targets.size();
    for (RelayNumber relay = 0; relay < scenario.relays.size(); ++relay) {
      const RelayPlan& plan = scenario.relays[relay];
      if (plan.name == name || scenario.site_name(plan.site) == name) targets.push_back(relay);
    }
    if (targets.size() == before)
      file.fail(row, fmt::format("\"{:.40}\" is no relay or site of the scenario", name));
  }
  return targets;
}

}  // namespace

LauncherFaults::LauncherFaults(const Scenario& scenario, const std::filesystem::path& path) {
  constexpr double kUnixSecondsMax = 8e9;
  constexpr double kLengthSecondsMax = 1e6;
  const CsvFile file(path);
  const std::optional<std::size_t> length = file.find_column("for_s");
  for (const CsvFile::Row& row : file.rows()) {
    Fault& fault = faults_.emplace_back(Fault{.kind = kind_in(file, row)});
    if (length && !row.cells[*length].empty())
      fault.length = from_ms(1000 * file.number(row, *length, kLengthSecondsMax));
    const Instant from{from_ms(1000 * file.number(row, file.column("unix_s"), kUnixSecondsMax))};
    strikes_.push_back(
        {&fault, targets_in(scenario, file, row), {}, from, fault.length ? from + *fault.length : kNever});
  }
  std::ranges::stable_sort(strikes_, {}, &Strike::from);
}

}  // namespace tw::lab::fleet
