#pragma once

#include <string_view>

#include "tidewater/client.h"

namespace tw::client {

/// Fills in an error, if the caller asked for one.
inline void report(tw_error* error, std::string_view message) {
  if (error != nullptr) error->message[message.copy(error->message, sizeof error->message - 1)] = '\0';
}

}  // namespace tw::client
