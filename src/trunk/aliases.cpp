#include "trunk/aliases.h"

#include <absl/hash/hash.h>

namespace tw {
namespace {

std::size_t hash_of(ByteView prefix) {
  return absl::Hash<std::string_view>{}(text_of(prefix));
}

}  // namespace

std::optional<std::uint32_t> AliasWriter::find_or_add(ByteView prefix) {
  const auto holds_it = [&](std::uint32_t index) {
    return slots_[index].serial != 0 && text_of(slots_[index].prefix) == text_of(prefix);
  };
  if (!slots_.empty() && holds_it(slots_[last_].next)) return slots_[last_].next;
  const auto [known, is_new] = by_hash_.try_emplace(hash_of(prefix));
  if (is_new) {
    if (free_.empty() && slots_.size() < AliasMark::kSlotsMax) {
      free_.push_back(static_cast<std::uint32_t>(slots_.size()));
      slots_.emplace_back();
    }
    if (free_.empty()) {
      by_hash_.erase(known);
      return std::nullopt;
    }
    known->second = free_.back();
    free_.pop_back();
    Slot& fresh = slots_[known->second];
    fresh.prefix.assign(prefix.begin(), prefix.end());
    fresh.serial = ++serials_;
    fresh.is_confirmed = false;
  }
  return holds_it(known->second) ? std::optional(known->second) : std::nullopt;
}

std::optional<AliasMark> AliasWriter::mark(ByteView prefix, bool is_heard) {
  const std::optional<std::uint32_t> index = find_or_add(prefix);
  if (!index) return std::nullopt;
  slots_[std::exchange(last_, *index)].next = *index;
  Slot& slot = slots_[*index];
  prefetch_object(slots_[slot.next]);
  slot.idle_sweeps = 0;
  if (slot.is_confirmed && is_heard) return AliasMark{AliasMark::Form::kUses, *index};
  return AliasMark{AliasMark::Form::kDefines, *index, slot.serial, static_cast<std::uint8_t>(prefix.size())};
}

void AliasWriter::confirm(const AliasMark& mark) {
  if (mark.slot < slots_.size() && slots_[mark.slot].serial == mark.serial)
    slots_[mark.slot].is_confirmed = true;
}

void AliasWriter::sweep() {
  free_.clear();
  for (auto index = static_cast<std::uint32_t>(slots_.size()); index-- > 0;) {
    Slot& slot = slots_[index];
    if (slot.serial != 0 && ++slot.idle_sweeps > 2) {
      by_hash_.erase(hash_of(slot.prefix));
      slot.serial = 0;
    }
    if (slot.serial == 0) free_.push_back(index);
  }
}

bool AliasReader::define(const AliasMark& mark, ByteView prefix, std::uint64_t number) {
  if (mark.slot >= slots_.size()) slots_.resize(mark.slot + 1);
  Slot& slot = slots_[mark.slot];
  if (mark.serial > slot.serial) {
    slot.prefix.assign(prefix.begin(), prefix.end());
    slot.serial = mark.serial;
    slot.defined_in = number;
  }
  return mark.serial == slot.serial;
}

}  // namespace tw
