// The secrets that a joined relay holds, and what it does about one that it lacks.
#pragma once

#include "control/context.h"

namespace tw::control {

class OwnSecrets {
 public:
  explicit OwnSecrets(Context& context) : context_(context) {}

  /// What its file says now. Returns whether the mesh's terms should be asked for again.
  bool read(const Secret& secret);
  /// Gives the terms their secrets. Returns false, and changes nothing, if we hold none of them.
  [[nodiscard]] bool fill_in(joining::SignedTerms& told);
  /// Tells the listed relays what we hold. Returns whether a lack has lasted too long.
  [[nodiscard]] bool review();

  /// To poll with. The mesh may have left ours behind, so each that is refused gives way to the next.
  [[nodiscard]] Secret to_try() const;
  void note_refused() { ++refusals_; }

 private:
  [[nodiscard]] std::vector<Secret> held() const;

  Context& context_;
  std::optional<Secret> in_file_;
  std::size_t refusals_ = 0;
  Instant lacking_since_ = kNever;
  std::optional<Secret> told_{};
  Instant told_at_ = kLongAgo;
  Duration pause_{};
};

}  // namespace tw::control
