#pragma once

#include "api/client.h"
#include "config/mesh_file.h"
#include "lab/scenario/scenario.h"
#include "lab/trial/work_pool.h"

namespace tw::lab {

/// Calls the relays' API without ever blocking the trial's own thread.
class Backend {
 public:
  using Call = std::function<api::Answer(api::Client&)>;
  using Reply = std::function<void(const api::Answer&)>;

  /// Calls that start or end matches never wait behind those that only read.
  enum class Queue : std::uint8_t { kChanges, kReads };

  explicit Backend(const MeshFile& mesh, Duration timeout = api::Client::Settings{}.timeout)
      : mesh_(mesh), timeout_(timeout), idle_(mesh.relays.size()), failed_at_(mesh.relays.size(), kLongAgo) {}

  void call(Queue queue, RelayNumber relay, Call call, Reply reply);
  /// Runs the replies that have come.
  void poll();
  /// When a call last got no answer from it, or "unavailable".
  [[nodiscard]] Instant failed_at(RelayNumber relay) const { return failed_at_[relay]; }

 private:
  static constexpr std::size_t kChangesAtOnceMax = 192;
  static constexpr std::size_t kReadsAtOnceMax = 24;
  static constexpr std::size_t kIdleConnectionsMax = 32;

  std::unique_ptr<api::Client> borrow(RelayNumber relay);
  void give_back(RelayNumber relay, std::unique_ptr<api::Client> client);

  const MeshFile& mesh_;
  Duration timeout_;
  std::mutex mutex_;
  std::vector<std::vector<std::unique_ptr<api::Client>>> idle_;
  std::vector<Instant> failed_at_;
  WorkPool changes_{kChangesAtOnceMax};
  WorkPool reads_{kReadsAtOnceMax};
};

}  // namespace tw::lab
