// One run of a spectator's program, on the public library.
#pragma once

#include "audit/live/viewer.h"
#include "tidewater/spectator.h"

namespace audit {

class Spectator : public Viewer {
 public:
  Spectator(const std::string& ticket, Time delay, const Network& network, Lineage& lineage);
  Spectator(const Spectator&) = delete;
  Spectator& operator=(const Spectator&) = delete;
  ~Spectator();

  // Does all that is due, and returns when to call it again.
  Time watch();

 private:
  void take_events();

  tw_transport transport_;
  tw_spectator* spectator_ = nullptr;
};

}  // namespace audit
