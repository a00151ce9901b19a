from scenario import play

play("late-contact-under-a-wrong-clock", ("for: 0.5", "for: 0.3"))
