// TLS handshakes that wait for their clients. The library would try each of them again in every turn.
#pragma once

#include <unordered_set>

#include "net/descriptor.h"

struct MHD_Connection;

namespace tw::api {

/// Between the library's turns, each is suspended until its socket has news.
class Handshakes {
 public:
  Handshakes();

  /// Makes descriptor() readable whenever this one is.
  void also_watch(int other);
  /// Readable when one can go on.
  [[nodiscard]] int descriptor() const { return watcher_.get(); }

  void begin(MHD_Connection* connection) { awake_.insert(connection); }
  void forget(MHD_Connection* connection) { awake_.erase(connection); }
  [[nodiscard]] bool is_waiting(MHD_Connection* connection) const { return asleep_.contains(connection); }

  /// Before the library's turn.
  void wake_those_with_news();
  /// After it.
  void suspend_unfinished();
  /// The library must not be stopped while any is suspended.
  void wake_all();

 private:
  net::Descriptor watcher_;
  std::unordered_set<MHD_Connection*> awake_;
  std::unordered_set<MHD_Connection*> asleep_;
};

}  // namespace tw::api
