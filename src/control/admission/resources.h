// The four things that a relay can run out of.
#pragma once

#include <algorithm>
#include <array>
#include <limits>

#include "control/shortage.h"

namespace tw::control {

/// So much of each, for one thread or one seat. Room that has no known limit is infinite.
struct Resources {
  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();

  double cores = 0;
  double memory = 0;  ///< In bytes.
  /// A link's bytes cannot be told apart by seat. So they are taken to go with the time that seats take, and
  /// are counted in cores too.
  double link = 0;
  double datagrams = 0;  ///< A second, in and out together.

  using Kind = double Resources::*;
  /// In the order of Shortage.
  static constexpr std::array<Kind, 4> kKinds{&Resources::cores, &Resources::memory, &Resources::link,
                                              &Resources::datagrams};

  Resources& operator+=(const Resources& more) {
    for (const Kind kind : kKinds) this->*kind += more.*kind;
    return *this;
  }
  friend Resources operator*(double factor, Resources each) {
    for (const Kind kind : kKinds) each.*kind *= factor;
    return each;
  }
  friend Resources operator-(Resources all, const Resources& part) { return all += -1 * part; }
  /// Of each kind.
  friend Resources most_of(Resources one, const Resources& other) {
    for (const Kind kind : kKinds) one.*kind = std::max(one.*kind, other.*kind);
    return one;
  }

  /// The kind of which this is enough for the fewest seats at that price.
  [[nodiscard]] Kind scarcest(const Resources& price) const {
    return std::ranges::min(
        kKinds, {}, [&](Kind kind) { return price.*kind > 0 ? this->*kind / price.*kind : kUnlimited; });
  }
  [[nodiscard]] Shortage shortage(const Resources& price) const {
    return static_cast<Shortage>(std::ranges::find(kKinds, scarcest(price)) - kKinds.begin());
  }
  /// The cores that those seats would take. Relays tell each other of their room in this one unit.
  [[nodiscard]] double worth(const Resources& price) const {
    const Kind kind = scarcest(price);
    return kind == &Resources::cores ? cores : this->*kind / price.*kind * price.cores;
  }
};

/// What one match takes of a thread, in each role.
struct Price {
  Resources leading;
  Resources standing_by;
};

}  // namespace tw::control
