A pool on v0.2.0 imports keys that a pool on this release has claimed, while that pool's members are down. In the control they run.
