#pragma once

#include "base/address.h"
#include "lab/fleet/host_record.h"

namespace tw::lab::fleet {

/// Reads what the whole machine uses: its cores, and the interface by which it reaches the others.
class HostMeter {
 public:
  /// Throws std::runtime_error if no interface has that address.
  explicit HostMeter(const Address& own);

  /// Takes a reading, and adds the rises since the one before to the record.
  void read(HostRecord& record);
  /// As that second begins.
  void read_cores(std::int64_t unix_s, HostRecord& record);
  [[nodiscard]] const std::string& card() const { return interface_; }

 private:
  std::optional<CoreTimes> core_ms_;
  std::string interface_;
  std::map<std::string, std::int64_t> last_;
};

/// Its card's packets, in and out, in the median of the last ten seconds that were read.
double recent_packets(const HostRecord& record);

/// Adds the warnings and errors of a relay's log.
void read_complaints(const std::filesystem::path& log, HostRecord& record);

}  // namespace tw::lab::fleet
