#include "lab/mesh/link_drops.h"

#include <array>
#include <fstream>
#include <sstream>
#include <utility>

namespace tw::lab {
namespace {

std::map<std::string, LinkDrops::Drops> read_drops() {
  constexpr std::size_t kReceivedColumn = 3;
  constexpr std::size_t kSentColumn = 11;
  std::map<std::string, LinkDrops::Drops> drops;
  std::ifstream file("/proc/thread-self/net/dev");
  for (std::string line; std::getline(file, line);) {
    std::istringstream fields(line);
    std::string name;
    std::array<std::uint64_t, kSentColumn + 1> columns{};
    std::getline(fields >> std::ws, name, ':');
    for (std::uint64_t& column : columns) fields >> column;
    if (fields) drops[name] = {columns[kSentColumn], columns[kReceivedColumn]};
  }
  return drops;
}

}  // namespace

LinkDrops::LinkDrops(const Venue& venue) : ends_(venue.bots_ends), card_(venue.card), totals_(read_drops()) {}

std::vector<LinkDrops::Drops> LinkDrops::take() {
  if (ends_.empty()) return {};
  const std::map<std::string, Drops> before = std::exchange(totals_, read_drops());
  const auto increase = [&](const std::string& name) {
    return Drops{totals_.at(name).up - before.at(name).up, totals_.at(name).down - before.at(name).down};
  };
  const std::uint64_t into_card =
      card_ ? increase(card_->near).up + increase(card_->far).down + increase(card_->tap).down : 0;
  std::vector<Drops> drops;
  for (const std::string& end : ends_) drops.emplace_back(increase(end)).up += into_card;
  return drops;
}

}  // namespace tw::lab
