// Draws faults from a seed, and inflicts them.
#pragma once

#include <functional>

#include "audit/live/drains.h"

namespace audit {

class Saboteur {
 public:
  Saboteur(const Shape& shape, Network& network, Mesh& mesh, const Api& api, Backend& backend, uint64_t seed);

  // One fault, or two in quick succession, while matches are being born and saved. Undoes them, and returns.
  // `meanwhile` is called just after the first has struck.
  Episode strike(const std::function<void()>& meanwhile);
  // Drains two of the three sites to which an empty match is limited. It ends the match after `hold`, unless
  // that is kNever, and waits for the drains.
  Episode pincer(Time hold);
  // Deafens a relay and stops it, with whatever frames it holds. Once its matches have moved, it gets
  // datagrams again, and later wakes. Blinkered players would take any frame that it then let out.
  Episode ambush();
  // Leaves one relay, or all of them, a small share of a core. Sometimes one is killed meanwhile.
  Episode starve();
  // Lets one relay, or all of them, send only a share of what it has been sending. Sometimes one is killed
  // meanwhile.
  Episode narrow();
  // Makes one relay's line lose or delay what it sends, as one fault for which the second is promised.
  Episode degrade(Line::Damage damage);
  // Makes all relays share a core, so that the standbys of a costly game fall back to checkpoints. Then kills
  // one.
  Episode squeeze();
  Episode strike_entry();
  // These two strike the relay that leads a match. The first is soon undone, and the second is a kill or a
  // drain.
  Episode stun_authority(const std::string& match);
  Episode remove_authority(const std::string& match, bool by_drain);
  // Drains a relay, and starts that release on its disk.
  Episode roll(uint32_t relay, Release release);
  // Raises the mesh file's version. Throws unless every relay comes to write it.
  Episode raise_version(uint32_t version);
  // Restarts a relay at once, on a disk that is empty or as it was at `back_up`.
  Episode swap_disk(uint32_t relay, Disk disk);
  void back_up(uint32_t relay) const;
  // Kills every relay just after a result is first called saved, and starts them again with one site's disks
  // empty. Half the time all the other disks are full beforehand, so that nothing may be called saved.
  Episode black_out();

  const std::vector<Drain>& drains() const { return watch_.drains(); }

 private:
  enum class Kind : uint8_t { kKill, kPause, kDrain, kCutOff, kFillDisk };
  using Target = std::vector<uint32_t>;  // One relay, or all those of a site.
  struct Fault {
    Time undo_at;
    bool undo_blocks;  // Such a fault is undone last: a drain may wait for somewhere to put its matches.
    std::function<void()> undo;  // It may write to the episode.
  };

  static void begin_outage(Outage::Kind kind, const Target& target, Episode& episode);
  static void note_silence(const Target& target, Episode& episode);
  static void end_outage(const Target& target, Episode& episode);

  Episode begin(uint32_t near);
  Episode conclude(Episode episode);
  void stutter(const std::vector<uint32_t>& relays, Time until);
  void crowd(const std::vector<uint32_t>& relays, uint32_t hog_count, Time until);
  // Endures each half of an episode. One time in `kill_odds`, a relay is down for the second.
  void in_halves(uint32_t kill_odds, Episode& episode, const std::function<void()>& endure);
  std::vector<uint32_t> one_or_all(uint32_t site);
  static std::string name_of_one_or_all(const std::vector<uint32_t>& relays);
  void overlap_faults(uint32_t site, Episode& episode, const std::function<void()>& meanwhile);
  void replace(const Target& target, Episode& episode, const std::function<void()>& meanwhile);
  uint32_t draw_relay(uint32_t site);
  Target draw_target(uint32_t site);
  Target authority_of(const std::string& match) const;
  std::string name_of(const Target& target) const;
  void signal(const Target& target, int number) const;
  Kind draw_kind();
  Fault inflict(const Target& target, Episode& episode);
  Fault kill(const Target& target, Episode& episode);
  Time draw_pause();
  Fault pause(const Target& target, Time length, Episode& episode);
  Fault drain(const Target& target, Episode& episode);
  Fault fill_disk(const Target& target, Episode& episode);
  Fault cut_off(const Target& target, Episode& episode);

  Shape shape_;
  Network& network_;
  Mesh& mesh_;
  const Api& api_;
  Backend& backend_;
  DrainWatch watch_;
  Dice dice_;
  Dice death_dice_;
  std::vector<Kind> deck_;  // Dealt without replacement, so that a short run has every kind.
};

}  // namespace audit
