#include "lab/check/findings.h"

#include <nlohmann/json.hpp>

#include "crypto/keys.h"
#include "lab/check/counts_json.h"

namespace tw::check {

std::string_view name_of(Promise promise) {
  constexpr std::array kNames{"once", "window", "one history", "order", "saved and resumed", "fairness"};
  return kNames.at(static_cast<std::size_t>(promise));
}

Counts& Counts::operator+=(const Counts& other) {
  inputs += other.inputs;
  confirmed_ticks += other.confirmed_ticks;
  results += other.results;
  provisional_states += other.provisional_states;
  deliveries += other.deliveries;
  resumptions += other.resumptions;
  spectator_states += other.spectator_states;
  commands += other.commands;
  trailing_frames += other.trailing_frames;
  inherited_inputs += other.inherited_inputs;
  window_losses += other.window_losses;
  return *this;
}

Findings& Findings::operator+=(const Findings& other) {
  violations.insert(violations.end(), other.violations.begin(), other.violations.end());
  matches += other.matches;
  checked += other.checked;
  unchecked += other.unchecked;
  return *this;
}

void to_json(nlohmann::json& json, const Findings& findings) {
  json = {{"violations", nlohmann::json::array()},
          {"checked", findings.checked},
          {"unchecked", findings.unchecked}};
  for (const Violation& violation : findings.violations) {
    json["violations"].push_back({{"promise", name_of(violation.promise)},
                                  {"match", to_string(violation.match)},
                                  {"evidence", violation.evidence}});
  }
}

}  // namespace tw::check
