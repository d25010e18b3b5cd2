#pragma once

#include "mesh/mesh.h"

namespace tw {

/// A value for each thread of a mesh.
template <class Value>
class ThreadTable {
 public:
  explicit ThreadTable(const Mesh& mesh) : mesh_(mesh) {
    std::size_t threads = 0;
    for (const Relay& relay : mesh.relays) {
      firsts_.push_back(threads);
      threads += relay.threads;
    }
    values_.resize(threads);
  }

  [[nodiscard]] Value& in_lane(const Relay& relay, std::size_t lane) { return values_[index(relay, lane)]; }
  [[nodiscard]] const Value& in_lane(const Relay& relay, std::size_t lane) const {
    return values_[index(relay, lane)];
  }

 private:
  [[nodiscard]] std::size_t index(const Relay& relay, std::size_t lane) const {
    return firsts_[mesh_.index_of(relay)] + relay.port_for_lane(lane) - 1;
  }

  const Mesh& mesh_;
  std::vector<std::size_t> firsts_;
  std::vector<Value> values_;
};

}  // namespace tw
