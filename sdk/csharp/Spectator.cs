using System;

namespace Tidewater {

  /// <summary>A match seen from outside. Each member is its namesake in tidewater/spectator.h.</summary>
  public sealed class Spectator : IDisposable {
    readonly SpectatorHandle handle;

    /// <exception cref="TidewaterException">The ticket cannot be used.</exception>
    public Spectator(string ticket) {
      handle = Native.Open<SpectatorHandle>(Native.tw_spectator_open, ticket, Multipath.Auto);
    }

    public SpectatorStatus Status {
      get {
        SpectatorStatus status;
        Native.tw_spectator_get_status(handle, out status);
        return status;
      }
    }

    public void Update(long nowNs) => Native.tw_spectator_update(handle, nowNs);
    public bool Poll(out ClientEvent next) => Native.tw_spectator_poll(handle, out next) != 0;
    public bool Screen(long nowNs, out Screen screen) => Native.tw_spectator_screen(handle, nowNs,
                                                                                    out screen) != 0;
    public void Dispose() => handle.Dispose();
  }

}
