using System;
using System.Collections.Generic;
using System.Runtime.InteropServices;

namespace Tidewater {

  /// <summary>Times the round trip to each site, which the backend wants before it places a match.</summary>
  public sealed class SitePing : IDisposable {
    readonly PingHandle handle;

    /// <exception cref="TidewaterException">The ticket cannot be used.</exception>
    public SitePing(string pingTicket) {
      handle = Native.Open<PingHandle>(Native.tw_ping_open, pingTicket, Multipath.Auto);
    }

    /// <summary>Call it once a frame until it returns false, which takes at most two seconds.</summary>
    public bool Update(long nowNs) => Native.tw_ping_update(handle, nowNs) != 0;
    public void Dispose() => handle.Dispose();

    /// <summary>Milliseconds, for each site that has answered.</summary>
    public Dictionary<string, double> RoundTrips() {
      uint count;
      IntPtr sites = Native.tw_ping_sites(handle, out count);
      var roundTrips = new Dictionary<string, double>();
      for (int i = 0; i < count; ++i) {
        var site = Marshal.PtrToStructure<Native.SiteRtt>(sites + i * Marshal.SizeOf<Native.SiteRtt>());
        if (site.RttUs >= 0) roundTrips[Native.Text(site.Site)] = site.RttUs / 1000.0;
      }
      GC.KeepAlive(handle);
      return roundTrips;
    }
  }

}
