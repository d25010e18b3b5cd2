// The C API's structures as the JavaScript objects of src/types.ts. All bytes are copies.
#pragma once

#include "sdk/web/native/platform.h"
#include "tidewater/spectator.h"

namespace tw::web {

struct Property {
  Property(const char* key, auto given) : name(key), value(given) {}
  Property(const char* key, std::uint64_t given) : name(key), value(static_cast<double>(given)) {}

  const char* name;
  val value;
};

val object_of(std::initializer_list<Property> properties);

/// Undefined for a kind that has no form in JavaScript.
val value_of(const tw_event& event, std::size_t view_bytes);
val value_of(const tw_screen& screen, std::size_t view_bytes);
val value_of(const tw_input& input);
val value_of(const tw_match_info& info);
val value_of(const tw_build& build);
val value_of(const tw_client_stats& stats);
val value_of(const tw_spectator_status& status);

}  // namespace tw::web
