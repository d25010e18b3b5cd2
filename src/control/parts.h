// The parts of the control plane, and how they are wired together.
#pragma once

#include "control/admission/births.h"
#include "control/admission/creations.h"
#include "control/builds/builds.h"
#include "control/drain_proof.h"
#include "control/endings/endings_feed.h"
#include "control/endings/feed_readers.h"
#include "control/joining/directory.h"
#include "control/keys/key_home.h"
#include "control/keys/keyed_creations.h"
#include "control/link_prober.h"
#include "control/peers/activity_log.h"
#include "control/peers/foreign_versions.h"
#include "control/peers/format_line.h"
#include "control/peers/inspections.h"
#include "control/peers/mesh_stop.h"
#include "control/peers/self_check.h"
#include "control/recorder.h"
#include "control/repair/archive.h"
#include "control/repair/taker.h"
#include "control/results/backend_orders.h"
#include "control/results/home.h"
#include "control/results/inquiries.h"
#include "control/results/player_searches.h"
#include "control/results/seat_copies.h"
#include "control/results/silent_matches.h"
#include "control/results/tidying.h"

namespace tw::control {

/// Only routes: each event goes to the part whose job it is.
class Parts {
 public:
  Parts(const ControlPlane::Settings& settings, const std::shared_ptr<const Mesh>& mesh, GameList games,
        ControlHost& host, Instant now)
      : context(settings, mesh, std::move(games), host, now),
        first_wall_clock_(settings.wall_clock),
        started_at_(now),
        beat_at_(now) {
    watch.set_own(capacity_.load(), capacity_.costs(), capacity_.standbys());
  }

  void deliver(RelayId from, Message& message, Instant arrival);
  void hear(PortIndex shard, Report& report);
  void ask(RequestId id, Request& request);
  void damaged();
  Instant run();
  void reload(std::shared_ptr<const Mesh> mesh, GameList games);
  void note_file_taken(const Mesh& next) { upkeep_.note_file_taken(next); }
  std::optional<Refusal> check_retention(const Mesh& next, bool given_up) {
    return upkeep_.check_retention(next, given_up);
  }
  void drain(request::Drain wish = {});
  void set_cores(double cores) { capacity_.set_cores(cores); }
  void set_memory(const Memory& memory);

  Context context;
  Watch watch{context};
  ForeignVersions foreign_versions{context, watch};
  FormatLine format_line{context, watch};
  Directory directory{context, watch};
  Recorder recorder{context, watch};
  Builds builds{context, watch};
  bool drained = false;
  bool ready = false;

 private:
  void saved(const MatchId& match);
  void hear_beacon(RelayId from, const Beacon& beacon, Instant arrival);
  void welcome_returned();
  void beat();
  void follow_directory();
  [[nodiscard]] RelayLoad own_load();
  void publish();
  void order_all(const Order& order);
  void review_drain();
  /// Says so once, if the drain may not end without the operator.
  void note_stuck_drain();
  /// Whether nothing but its disk holds the drain up.
  bool has_emptied();
  [[nodiscard]] std::string drain_debt() const;
  void review_relief();
  [[nodiscard]] reply::Status status() const;

  Capacity capacity_{context, watch};
  SelfCheck self_check_;
  LinkProber link_prober_{context};
  Detours detours_{context, watch};
  Leads leads_{context, watch, detours_};
  Births births_{context, watch, capacity_, leads_};
  Creations creations_{context, watch};
  Tails tails_{context, detours_, recorder.outbox, [this](RelayId from, store::Put put) {
                 if (!context.handing_over) home_.keep(from, std::move(put));
               }};
  Saver saver_{context, watch, detours_, tails_, [this](const MatchId& match) { saved(match); }};
  SeatCopies seat_copies_{context, detours_, tails_};
  Inquiries inquiries_{context, watch, detours_, saver_};
  KeyedCreations keyed_creations_{context, watch, detours_, creations_, inquiries_};
  BackendOrders backend_orders_{context, watch, inquiries_};
  PlayerSearches player_searches_{context, inquiries_};
  EndingsFeed endings_feed_{context, watch};
  Repair repair_{context, watch, endings_feed_, [this](const report::Orphaned& born) { home_.on(born); }};
  Upkeep upkeep_{context, watch, repair_};
  Tidying tidying_{context, watch, repair_, upkeep_};
  Home home_{context, watch, detours_, tails_, repair_, leads_};
  KeyHome key_home_{context, detours_, repair_};
  HandOver hand_over_{context, watch, tails_};
  DrainProof drain_proof_{context, recorder, hand_over_};
  Taker taker_{context, repair_, endings_feed_};
  MeshStop mesh_stop_{context, watch};
  Archive archive_{context, home_, hand_over_, repair_};
  SilentMatches silent_matches_{context, home_, inquiries_};
  FeedReaders feed_readers_{context, watch};
  ActivityLog feed_;
  Inspections inspections_{context, watch, leads_, feed_};

  WallClock first_wall_clock_;
  Instant started_at_;
  Instant beat_at_;
  Instant published_at_ = kLongAgo;
  order::Drain drain_order_;  ///< The last that the shards were given.
  bool said_stuck_ = false;
  Instant drain_announced_at_ = kNever;
  Instant drain_began_at_ = kNever;  ///< When they last stopped taking seats.
  Instant emptied_at_ = kNever;
};

}  // namespace tw::control
