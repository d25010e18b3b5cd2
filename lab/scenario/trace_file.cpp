#include "lab/scenario/trace_file.h"

#include <algorithm>

#include "lab/scenario/csv_file.h"
#include "lab/scenario/geography.h"

namespace tw::lab {

Trace read_trace(const std::filesystem::path& path) {
  constexpr double kTimeMsMax = 4e12;  // Room for times since 1970.
  constexpr double kTracedMsMax = 60'000;

  const CsvFile file(path);
  const std::size_t time = file.column("time_ms");
  const std::size_t round_trip = file.column("rtt_ms");
  std::vector<Trace::Sample> samples;
  for (const CsvFile::Row& row : file.rows()) {
    const bool lost = row.cells[round_trip].empty();
    samples.push_back({.sent = from_ms(file.number(row, time, kTimeMsMax)),
                       .round_trip = from_ms(lost ? 0 : file.number(row, round_trip, kTracedMsMax)),
                       .lost = lost});
  }
  if (std::ranges::all_of(samples, &Trace::Sample::lost)) file.fail(file.header(), "every rtt_ms is empty");
  std::ranges::stable_sort(samples, {}, &Trace::Sample::sent);
  return Trace(std::move(samples));
}

}  // namespace tw::lab
