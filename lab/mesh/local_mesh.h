#pragma once

#include <memory>

#include "config/mesh_file.h"
#include "lab/mesh/child.h"
#include "lab/mesh/port_claims.h"
#include "lab/mesh/venue.h"
#include "lab/scenario/strike.h"

namespace tw::lab {

enum class StepCost : std::uint8_t { kBurned, kWaived };

/// The module and options that give the game that a scenario asks for.
GameEntry game_for(const Scenario& scenario, const Venue& venue, StepCost cost);

/// A large mesh takes more than the usual soft limit of 1,024.
void allow_many_files();

/// Relays are numbered in the mesh file from 1, in the scenario's order.
constexpr RelayId id_of(RelayNumber relay) {
  return static_cast<RelayId>(relay + 1);
}

/// With fresh secrets, and all of the scenario's relays, which have yet to be given addresses and folders.
MeshFile mesh_file_for(const Scenario& scenario, const Venue& venue);

/// A scenario's relays, each a process of the shipped program with its own folder under DIR/relays.
/// All calls come from one thread, which outlives them.
class LocalMesh {
 public:
  /// Takes the folder, clears what an earlier run left there unless that failed, and writes the mesh file.
  /// Starts nothing. The trunk addresses are for a TrunkProxy.
  LocalMesh(const Scenario& scenario, Venue venue, const std::filesystem::path& dir);
  /// Likewise for one machine of a fleet. `file` has every relay's addresses, but only its `own` ever start.
  LocalMesh(const Scenario& scenario, Venue venue, const std::filesystem::path& dir, MeshFile file,
            const std::vector<RelayNumber>& own);

  /// With the joined relays too, which the one on disk lacks.
  [[nodiscard]] const MeshFile& file() const { return file_; }
  [[nodiscard]] std::filesystem::path log_of(RelayNumber relay) const;
  [[nodiscard]] bool has_process(RelayNumber relay) const {
    return relays_[relay].process && !relays_[relay].process->ending();
  }
  [[nodiscard]] pid_t pid_of(RelayNumber relay) const { return relays_[relay].process->pid(); }

  void start_all();
  void kill_all();

  /// For kills, crashes, pauses and drains. They may overlap: a relay runs again when the last is undone.
  void apply(const Strike& strike);
  void undo(const Strike& strike);
  void grow(const Strike& strike);
  /// Copies each relay's disk, for a fault that will bring the old one back.
  void remember_disks();

  /// Restarts the relays that are due to. Returns a line for each that has ended without being told to.
  std::vector<std::string> tend();
  /// Restarts those too.
  void revive();
  [[nodiscard]] bool is_running(RelayNumber relay) const;

  /// Both are over all the relay's runs.
  [[nodiscard]] CpuUse cpu_use(RelayNumber relay) const;
  double peak_rss_mib(RelayNumber relay);

 private:
  struct Relay {
    std::unique_ptr<Child> process;  ///< Null until a grow fault has started it.
    bool joined = false;
    int stops = 0;
    int pauses = 0;
    bool told_to_end = false;
    bool crashed = false;
    Fault::Disk next_disk = Fault::Disk::kKeep;
    CpuUse earlier_use{};
    double peak_rss_mib = 0;
  };

  void find_addresses(RelayNumber number);
  void prepare(const Scenario& scenario, const std::vector<RelayNumber>& own);
  void start(RelayNumber number);
  [[nodiscard]] std::vector<std::string> command_of(RelayNumber number) const;
  [[nodiscard]] std::filesystem::path folder_of(RelayNumber relay) const;

  Venue venue_;
  std::filesystem::path dir_;
  net::Descriptor dir_lock_;
  PortClaims ports_;
  MeshFile file_;
  std::vector<Relay> relays_;
};

}  // namespace tw::lab
