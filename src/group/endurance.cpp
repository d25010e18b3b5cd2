#include "group/endurance.h"

#include <algorithm>

namespace tw {
namespace {

std::size_t count_sites_if(std::span<const std::size_t> sites, const auto& counts) {
  return static_cast<std::size_t>(std::ranges::count_if(sites, [&](const std::size_t& site) {
    return &*std::ranges::find(sites, site) == &site && counts(site);
  }));
}

}  // namespace

Endurance endurance_of(std::size_t size, std::span<const std::size_t> living) {
  const int spare = static_cast<int>(living.size()) - static_cast<int>(size / 2 + 1);
  const auto is_needed = [&](std::size_t site) { return std::ranges::count(living, site) > spare; };
  return {std::min(spare, 1), -static_cast<int>(count_sites_if(living, is_needed)), spare};
}

std::size_t count_distinct(std::span<const std::size_t> sites) {
  return count_sites_if(sites, [](std::size_t /*site*/) { return true; });
}

}  // namespace tw
