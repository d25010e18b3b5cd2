// Waits for drained relays to exit, and meanwhile writes down which matches have seats on them.
#pragma once

#include <set>

#include "audit/live/backend.h"
#include "audit/live/mesh.h"

namespace audit {

class DrainWatch {
 public:
  DrainWatch(const Shape& shape, Mesh& mesh, const Api& api, const Backend& backend);

  // A relay is away from when it is asked to drain until it is started again.
  void note_away(uint32_t relay) { away_.insert(relay); }
  void note_back(uint32_t relay) { away_.erase(relay); }
  // Call it once every other kind of fault is undone. It kills a relay that is plainly stuck.
  void await_exit(uint32_t relay);

  const std::vector<Drain>& drains() const { return drains_; }

 private:
  void survey(Drain& drain) const;
  void survey_matches_of(uint32_t leader, Drain& drain) const;
  void note_hold(const std::string& match, const std::vector<uint32_t>& seats, Drain& drain) const;

  Shape shape_;
  Mesh& mesh_;
  const Api& api_;
  const Backend& backend_;
  std::set<uint32_t> away_;
  std::vector<Drain> drains_;
};

}  // namespace audit
