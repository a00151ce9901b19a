from scenario import play

play("uplink-blip", ("for: 0.5", "for: 0.3"))
