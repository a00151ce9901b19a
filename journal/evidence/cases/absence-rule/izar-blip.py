from scenario import play

play("izar-blip", ("for: 0.5", "for: 0.3"))
