// Which matches are sent fewer frames, and how many, when a shard is short of time or of link.
#pragma once

#include <cstdint>
#include <vector>

namespace tw {

/// Thins evenly: no match keeps more of a resource than a common level, and that level is as high as it can
/// be. Matches that cost alike are thinned alike, and one that costs far more than the rest goes first.
class Thinning {
 public:
  /// Starts afresh, with so many matches and none thinned.
  void reset(std::size_t matches);

  /// What each match's frames take of one resource at a stride of 1, and the longest stride that it may have.
  struct Claim {
    double cost = 0;
    double stride_max = 1;
  };
  /// Lengthens strides until they save `excess` of that resource. False if they cannot.
  bool shed(const std::vector<Claim>& claims, double excess);

  /// A stride is a whole number, so matches take turns at the two that are nearest to theirs. Each `round`
  /// gives the turns to others.
  void assign(std::uint32_t round, std::vector<std::uint8_t>& strides) const;

  /// How many matches are thinned.
  [[nodiscard]] std::uint32_t count() const;

 private:
  std::vector<double> strides_;
};

}  // namespace tw
