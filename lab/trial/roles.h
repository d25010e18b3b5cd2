// What the matchmaker needs of a trial, be it on one machine or a part of one on many.
#pragma once

#include "lab/report/match_record.h"

namespace tw::lab {

/// Knows which relays are worth calling.
class Directory {
 public:
  virtual ~Directory() = default;

  virtual RelayNumber any_healthy() = 0;
  /// One of the healthy relays that are nearest to a city.
  virtual RelayNumber healthy_near(City city) = 0;
  [[nodiscard]] virtual std::vector<double> busy_by_site() const = 0;
};

/// Takes each match once nothing more will be heard of it.
class Filing {
 public:
  virtual ~Filing() = default;

  virtual void file(MatchRecord record) = 0;
  /// Adds later answers about a match whose filing has finished.
  virtual void amend(const MatchId& match, std::vector<history::ResultAnswer> answers) = 0;
};

}  // namespace tw::lab
