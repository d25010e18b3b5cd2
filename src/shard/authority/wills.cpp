#include "shard/authority/wills.h"

#include <map>

#include "shard/peers/messages.h"
#include "trunk/trunks.h"

namespace tw {

std::size_t Wills::bytes_for(std::size_t count) {
  static_assert(sizeof(Header) <= sizeof(Slot));
  return (1 + count) * sizeof(Slot);
}

Wills::Wills(std::span<std::byte> memory, Peer self) {
  if (memory.size() < bytes_for(1)) return;
  header_ = reinterpret_cast<Header*>(memory.data());
  header_->self = self;
  slots_ = std::span(reinterpret_cast<Slot*>(memory.data()), memory.size() / sizeof(Slot)).subspan(1);
}

void Wills::set_secret(const Secret& secret) {
  if (header_ != nullptr) header_->secret = secret;
}

void Wills::announce(std::span<const std::byte> memory, const Secret& seed, Outlet& outlet, Instant now) {
  const Header& header = *reinterpret_cast<const Header*>(memory.data());
  std::span slots =
      std::span(reinterpret_cast<const Slot*>(memory.data()), memory.size() / sizeof(Slot)).subspan(1);
  slots = slots.first(std::min<std::size_t>(slots.size(), header.used));

  // The mesh file may have changed since the relay last read it, so the wills say where everybody is.
  std::map<RelayId, Relay> relays;
  std::map<RelayId, Life> lives;
  std::vector<std::pair<Peer, Bytes>> notices;
  for (const Slot& slot : slots) {
    const seat::Release release{Epoch{slot.epoch}, Tick{slot.head}, seat::Release::Cause::kDeath};
    if (release.epoch == Epoch{}) continue;
    const Addressee& heir = slot.standbys[0];
    for (const Addressee& to : slot.standbys) {
      if (to.threads == 0) break;
      seat::Message notice = seat::Resign{release, {heir.relay, heir.token}};
      if (&to == &heir && slot.bequeathed_by != SeatToken{})
        notice = seat::Bequest{release, slot.bequeathed_by};
      const Relay& relay =
          relays[to.relay] = {.id = to.relay, .threads = to.threads, .trunk_address = to.trunk_address};
      lives[to.relay] = to.life;
      notices.emplace_back(Peer{to.relay, relay.port_for(slot.match)},
                           encode(between::Message{between::ToSeat{to.token, notice}}));
    }
  }
  const auto mesh = std::make_shared<Mesh>(Mesh{.secret = header.secret});
  for (const auto& [id, relay] : relays) mesh->relays.push_back(relay);

  Trunks trunks(mesh, header.self, seed, outlet);
  for (const auto& [id, life] : lives) trunks.introduce(id, life);
  for (const auto& [to, notice] : notices) trunks.send(to, notice);
  trunks.flush(now);
}

Will::Will(Wills& wills, const MatchId& match, Epoch epoch, Tick head) : wills_(wills), epoch_(epoch) {
  if (!wills.free_.empty()) {
    slot_ = wills.free_.back();
    wills.free_.pop_back();
  } else if (wills.header_ != nullptr && wills.header_->used < wills.slots_.size()) {
    slot_ = &wills.slots_[wills.header_->used++];
  }
  if (slot_ != nullptr) slot_->match = match;
  note_head(head);
}

Will::~Will() {
  if (slot_ == nullptr) return;
  slot_->epoch = 0;
  wills_.free_.push_back(slot_);
}

void Will::name(SeatToken own, std::span<const SeatId> standbys, const MeshView& view) {
  own_ = own;
  if (slot_ == nullptr) return;
  slot_->epoch = 0;
  bequeath(false);
  slot_->standbys = {};
  std::size_t count = 0;
  for (const SeatId seat : standbys) {
    const Relay* const relay = view.mesh->find(seat.relay);
    if (relay != nullptr && count < slot_->standbys.size())
      slot_->standbys[count++] = {seat.relay, relay->threads, seat.token, relay->trunk_address,
                                  view.of(*relay).life};
  }
  slot_->epoch = epoch_.value;
}

bool Will::is_outdated_by(const MeshView& view) const {
  return slot_ != nullptr && std::ranges::any_of(slot_->standbys, [&](const Wills::Addressee& to) {
           const Relay* const relay = to.threads != 0 ? view.mesh->find(to.relay) : nullptr;
           return relay != nullptr &&
                  (view.of(*relay).life != to.life || relay->trunk_address != to.trunk_address ||
                   relay->threads != to.threads);
         });
}

}  // namespace tw
