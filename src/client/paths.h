// Where the match is, and the ways to its authority.
//
// A path is a link and, unless the link ends at the authority, the trunk beyond it. There is always one
// from each interface to each seat, so that a takeover needs no handshake. Other relays of the ticket get
// links only while they are tried as detours, or asked where the match has gone.
#pragma once

#include <memory>
#include <vector>

#include "client/estimates.h"
#include "client/link.h"
#include "client/size_limit.h"
#include "protocol/ticket.h"
#include "protocol/up.h"

namespace tw::client {

struct Path {
  RelayId relay{};
  bool to_seat = false;
  /// Frames did not come down it when it was primary, and nothing from the authority has since.
  bool suspect = false;
  bool shunned = false;  ///< Its entry relay no longer offers itself: it is draining, or ailing.
  Epoch epoch;           ///< The newest that has come down it.
  Instant suspected_at = kLongAgo;
  Instant frame_at = kLongAgo;  ///< When a frame last came down it, or the first is due.
  Instant kept_up_at = kLongAgo;
  Instant probed_at = kLongAgo;
  Instant asked_where_at = kLongAgo;
  std::optional<std::uint64_t> challenge;  ///< To be answered.
  RoundTrips rtt;                          ///< To the present authority.
  Link link;

  Path(RelayId first_hop, LinkContext& context, std::uint8_t tag, std::uint32_t via, const Address& address)
      : relay(first_hop), link(context, tag, via, address) {}

  void prefetch() const {
    prefetch_bytes(this, sizeof *this - sizeof link);
    link.prefetch();
  }
};

class Paths {
 public:
  /// Seats come first, and then the ticket's relays in its order.
  static constexpr std::size_t kPathsMax = 48;

  Paths(LinkContext& context, const Ticket& ticket);

  /// Opens and closes links, and sends the upkeep that is due on each.
  void update(Instant now) {
    review_size(now);
    if (now >= next_update_) run_upkeep(now);
    if (now >= report_pieces_at_) report_pieces(now);
  }
  [[nodiscard]] Instant next_update() const { return std::min(next_update_, report_pieces_at_); }
  /// Some link has had a piece, perhaps the last of its message.
  void note_pieces() { report_pieces_at_ = kLongAgo; }

  [[nodiscard]] Path* find(std::uint8_t tag) const;
  [[nodiscard]] const std::vector<std::unique_ptr<Path>>& all() const { return paths_; }
  /// The one that frames should come down. Null while no link is open.
  [[nodiscard]] Path* primary() const { return primary_; }
  /// The best that shares least with the primary, if any is open.
  [[nodiscard]] Path* secondary(Instant now) const;

  [[nodiscard]] std::uint32_t interface_count() const { return context_.network.interface_count(); }
  /// The standard transport has more while it tunnels.
  void set_interface_count(std::uint32_t count);
  [[nodiscard]] RelayId authority() const { return route_.authority; }
  [[nodiscard]] bool is_entry(const Path& path) const {
    return std::ranges::count(entries_, path.relay, &down::SeatAddress::relay) != 0;
  }
  /// Frames have come from a newer authority than the one that is known.
  [[nodiscard]] bool is_route_stale() const { return frame_epoch_ > route_.epoch; }
  [[nodiscard]] Instant authority_changed_at() const { return authority_changed_at_; }
  /// When it last learned that the authority or the seats had changed.
  [[nodiscard]] Instant routed_at() const { return routed_at_; }
  [[nodiscard]] Duration deaf_for(Instant now) const { return now - heard_at_; }
  [[nodiscard]] std::uint32_t changes() const { return changes_; }
  /// Sends a datagram of the present limit up the primary. A Filler answers it.
  void test_present_size(Instant now);
  void take_filler(std::size_t size);
  [[nodiscard]] SizeLimit& size_limit() { return size_limit_; }
  [[nodiscard]] const SizeLimit& size_limit() const { return size_limit_; }
  [[nodiscard]] std::size_t datagram_bytes_max() const { return size_limit_.bytes(); }
  /// How much longer than usual to wait for frames, on a line that has proved slow and not dead.
  [[nodiscard]] Duration added_patience(Instant now) const;
  /// To the authority; a guess if it has not been measured.
  [[nodiscard]] Duration rtt(const Path& path) const;

  /// Something authentic has come, down any link.
  void take_sign_of_life(Instant arrived) {
    if (rest(arrived) > Duration{}) wake();
    heard_at_ = arrived;
  }
  bool take_welcome(Path& path, ByteView datagram, Instant arrived);
  /// Our Join has been answered on `path`.
  void take_admission(Path& path, Instant arrived);
  void take_route(Path& from, down::Route route, Instant arrived);
  void take_echo(Path& path, const down::Echo& echo, Instant arrived);
  void take_challenge(Path& path, const down::Challenge& challenge);
  /// False if it is from an authority that has been replaced.
  bool take_hold(Path& path, Epoch epoch, Instant arrived);
  /// The authority's link is full, so frames are late by no fault of a path.
  [[nodiscard]] bool is_held(Instant now) const { return now < held_until_; }
  /// Part of a long message, which shows that the path delivers.
  void take_piece(Path& path, Instant arrived);
  void take_frame(Path& path, Epoch epoch, Instant arrived);

  /// The primary's silence counts from `due`.
  void await_first_frame(Instant due) {
    if (primary_ != nullptr) primary_->frame_at = due;
  }
  /// Moves the primary if no frame has come down it for `patience`.
  void expect_frames(Instant now, Duration patience);
  /// Counts against the primary's interface for a while.
  void blame_primary(Instant now);
  /// While the match is lost, every relay of the ticket is asked for it.
  void set_searching(bool searching);
  [[nodiscard]] bool is_searching() const { return searching_; }
  /// The line is full. Probes would add to its queue, and measure only that.
  void put_off_survey(Instant now);

 private:
  void run_upkeep(Instant now);
  void arrange_links(Instant now);
  void ensure_path(RelayId relay, const Address& address, std::uint32_t via, bool to_seat);
  Instant keep_up(Path& path, Instant now);
  [[nodiscard]] Instant probe_due(const Path& path, Instant now) const;
  [[nodiscard]] Instant keepalive_after(Instant last) const;
  [[nodiscard]] Instant where_due(const Path& path) const;
  void send(Path& path, const up::Message& message, Instant now);
  void review_size(Instant now);
  void report_pieces(Instant now);
  void ask_everywhere();
  void learn_entries(const Path& from, std::span<const down::SeatAddress> offered);
  [[nodiscard]] std::vector<down::SeatAddress> ways_in(RelayId authority) const;
  void doubt_route(Instant arrived);
  /// The least time between two rounds of upkeep on one link.
  [[nodiscard]] Duration rest(Instant now) const;
  void wake() { next_update_ = kLongAgo; }

  void choose_primary(Instant now);
  [[nodiscard]] Duration cost(const Path& path, Instant now) const;
  [[nodiscard]] bool is_direct(const Path& path) const { return path.relay == route_.authority; }
  /// Its relay has yet to show that it knows of the present authority, so even its echoes may be a deposed
  /// one's.
  [[nodiscard]] bool is_behind(const Path& path) const;
  [[nodiscard]] bool is_surveying(Instant now) const;
  [[nodiscard]] bool might_beat_primary(const Path& path) const;
  void blame(std::uint32_t via, Instant now);

  struct Interface {
    Instant blamed_at = kLongAgo;
    Instant forgiven_at = kLongAgo;
  };

  Path* primary_ = nullptr;
  Instant next_update_ = kLongAgo;
  Instant report_pieces_at_ = kNever;
  std::vector<std::unique_ptr<Path>> paths_;
  Epoch frame_epoch_;
  Instant held_until_ = kLongAgo;
  Instant authority_changed_at_ = kLongAgo;
  Instant heard_at_ = kNever;
  Instant misjudged_at_ = kLongAgo;  ///< When a frame last came down a path that had been given up.
  Duration added_patience_{};
  Instant routed_at_ = kLongAgo;
  Instant early_keepalive_ = kLongAgo;
  SizeLimit size_limit_;
  Instant survey_at_ = kNever;  ///< The start of the present or the next round of probing for a better path.
  bool searching_ = false;
  std::uint8_t next_tag_ = 0;
  std::uint32_t changes_ = 0;
  std::array<Interface, TW_INTERFACES_MAX> interfaces_{};
  down::Route route_;
  std::vector<down::SeatAddress> entries_;  ///< The ticket's entry relays, and those that they have offered.
  Bytes scratch_;
  LinkContext& context_;
  const Ticket& ticket_;
};

}  // namespace tw::client
