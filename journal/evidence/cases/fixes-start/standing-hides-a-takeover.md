Upgraded witnesses that have missed a takeover pass restored members on v0.2.0.
